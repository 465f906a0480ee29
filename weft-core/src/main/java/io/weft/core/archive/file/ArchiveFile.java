package io.weft.core.archive.file;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.core.host.FileStore;
import io.weft.core.host.Steps;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** A stored file, for the loop of its source. Every failure to read it names it. A name never stands for other bytes. */
public record ArchiveFile(String name, FileInfo info, Source source) {
    /** Gives a range of the file's bytes, as {@link FileStore#get} does. */
    public interface Source {
        CompletableFuture<ByteBuf> get(long offset, int length);
    }

    public static ArchiveFile in(FileStore store, String name, FileInfo info) {
        return new ArchiveFile(name, info, (offset, length) -> store.get(name, offset, length));
    }

    public CompletableFuture<Footer> footer() {
        return read(info.footer(), Footer.class);
    }

    public <T> CompletableFuture<T> read(Part part, Class<T> type) {
        return fetch(
                List.of(part), stored -> completedFuture(new PartDecoder().read(stored, part.offset(), part, type)));
    }

    /** Reads it all back, two sections at a time, and fails unless every checksum holds. */
    public CompletableFuture<Done> check() {
        PartDecoder decoder = new PartDecoder();
        return footer().thenCompose(footer -> {
            Stream<Part> pages = footer.topics().stream()
                    .flatMap(topic -> Stream.concat(Stream.of(topic.page(), topic.slots()), topic.keys().stream()));
            CompletableFuture<Done> last =
                    check(Stream.concat(pages, Stream.of(footer.times())).toList(), decoder);
            CompletableFuture<Done> beforeLast = completedFuture(new Done());
            for (List<Footer.Block> section : footer.sections()) {
                CompletableFuture<Done> next = beforeLast.thenCompose(done -> check(
                        Stream.concat(section.stream(), section.stream().map(Footer.Block::forKeys))
                                .map(Footer.Block::part)
                                .distinct()
                                .toList(),
                        decoder));
                beforeLast = last;
                last = next;
            }
            return last.thenCombine(beforeLast, (done, too) -> done);
        });
    }

    private CompletableFuture<Done> check(List<Part> parts, PartDecoder decoder) {
        return fetch(parts, stored -> {
            parts.forEach(part -> decoder.check(stored, parts.get(0).offset(), part));
            return completedFuture(new Done());
        });
    }

    /** Shows the messages of one section's blocks, by position. */
    public CompletableFuture<Done> show(
            Footer footer,
            List<Footer.Block> section,
            PartDecoder decoder,
            ByteBufAllocator allocator,
            ObjIntConsumer<Rows> viewer) {
        return fetch(section.stream().map(Footer.Block::part).toList(), stored -> {
            List<ByteBuf> expanded = new ArrayList<>();
            List<Rows> blocks = new ArrayList<>();
            try {
                for (Footer.Block block : section) {
                    ByteBuf bytes = decoder.rows(stored, section.get(0).part().offset(), block.part(), allocator);
                    expanded.add(bytes);
                    blocks.add(new Rows(footer.topicOf(block), bytes));
                }
                for (MergedRows merged = new MergedRows(blocks, (topic, partition) -> 0); merged.next(); ) {
                    viewer.accept(merged.rows(), merged.row());
                }
            } finally {
                expanded.forEach(ByteBuf::release);
            }
            return completedFuture(new Done());
        });
    }

    /** Gets the bytes from the first of some parts to the last in one request, and lends them until {@code use} has ended. */
    public <T> CompletableFuture<T> fetch(List<Part> parts, Function<ByteBuf, CompletableFuture<T>> use) {
        long offset = parts.get(0).offset();
        return source.get(offset, (int) (parts.get(parts.size() - 1).end() - offset))
                .thenCompose(stored ->
                        completedFuture(stored).thenCompose(use).whenComplete((value, thrown) -> stored.release()))
                .exceptionallyCompose(thrown -> failedFuture(named(thrown)));
    }

    private Steps.Stopped named(Throwable thrown) {
        Failure cause = Steps.cause(thrown);
        String advice = ": put it back from a copy, or go on from position " + info.to();
        String state = thrown.getCause() instanceof MalformedException damage
                ? "is damaged (" + damage.getMessage() + ")" + advice
                : cause.code() == Failure.Code.NOT_FOUND ? "is missing" + advice : "cannot be read: " + cause.message();
        return new Steps.Stopped(new Failure(cause.code(), "the archive's file " + name + " " + state));
    }
}
