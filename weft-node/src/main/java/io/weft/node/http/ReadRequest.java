package io.weft.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.weft.client.Bookmark;
import io.weft.client.Internals;
import io.weft.client.MessageView;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.client.read.ReadBounds;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.memory.Pace;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.netty.SocketBacklog;
import io.weft.protocol.net.netty.Sockets;
import io.weft.protocol.quota.Throttle;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One GET. It prints the next piece of its answer only when the last has left, its user's quota allows it and there is memory. So a
 * slow client only falls behind, unless others wait for the memory that it holds.
 */
final class ReadRequest implements Throttle.Waiter {
    static final String KEPT = "kept:";

    /** Proxies refuse long headers, so a longer bookmark is in one only if the request asks for bookmarks. */
    private static final int MAX_BOOKMARK_CHARS = 2048;

    private static final int BUFFER_BYTES = 1 << 20;

    private static final int PIECE_BYTES = 48 << 10;

    /** Bounds a turn in which the caller may see none of the messages. */
    private static final int PIECE_MESSAGES = 1024;

    private static final int READER_BYTES = 16 << 10;
    private static final Duration TICK = Deadline.PATIENCE.dividedBy(200);
    private static final int STANDSTILL_TICKS = 40;

    private final MessagesApi api;
    private final Exchange exchange;
    private final Principal caller;
    private final MemoryShare unsent;
    private final SocketBacklog backlog;
    private final long startNs;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private CompletableFuture<?> closed = CompletableFuture.completedFuture(true);
    private @Nullable Reader reader;
    private @Nullable GroupStream member;
    private @Nullable Heartbeat heartbeat;
    private boolean beatsWithLines;
    private long wanted;
    private boolean follow;
    private boolean endsWithBookmark;
    private boolean isTerse;

    /** Whether it began at a position that came with no accepted losses. */
    private boolean isBare;

    private @Nullable LossSearch afterLoss;

    /** What {@code Weft-End} says, if the answer has it. */
    private long statedEnd = Long.MAX_VALUE;

    /** Whether a next step is due already: after a write, after a wait for memory, or in the loop's queue. */
    private boolean due;

    /** Whether another poll may be worth while. */
    private boolean more;

    /** Whether this piece is printed although the memory for lines is spent. */
    private boolean onlySmall;

    /** Whether the next message is too large for that. */
    private boolean needsRoom;

    ReadRequest(MessagesApi api, Exchange exchange, Principal caller) {
        this.api = api;
        this.exchange = exchange;
        this.caller = caller;
        backlog = new SocketBacklog(exchange.channel());
        startNs = api.loop().nowNs();
        unsent = api.memory(MemoryUse.HTTP_LINES);
    }

    void start() {
        String uri = exchange.request().uri();
        boolean inGroup = !new Query(uri).all("group").isEmpty();
        Query query = inGroup
                ? new Query(uri, GroupStream.PARAMETERS.toArray(String[]::new))
                : new Query(uri, "from", "topic", "key", "count", "follow", "bookmark", "heartbeat", "terse");
        wanted = query.number("count").orElse(Long.MAX_VALUE);
        follow = query.flag("follow");
        endsWithBookmark = query.flag("bookmark");
        beatsWithLines = query.flag("heartbeat");
        isTerse = query.flag("terse");
        ReaderBuilder builder = builder(inGroup ? userClient() : api.weft(), query);
        member = inGroup ? new GroupStream(api, caller, exchange, query, builder, this::wake) : null;
        int readerBytes = inGroup ? READER_BYTES + GroupStream.BYTES : READER_BYTES;
        api.takeForRead(readerBytes);
        if (follow) {
            exchange.closeWithInput();
        }
        CompletableFuture<Reader> opening = follow
                ? builder.openAsync()
                : builder.untilEnd()
                        .stallTimeout(Deadline.PATIENCE.multipliedBy(3))
                        .openAsync();
        closed = opening.thenCompose(opened -> ended.thenComposeAsync(over -> opened.closeAsync(), api.loop()));
        exchange.deadline().clear();
        exchange.setReading(true);
        opening.whenCompleteAsync(
                (opened, thrown) -> {
                    if (thrown == null) {
                        exchange.attempt(() -> begin(opened));
                    } else {
                        exchange.fail(thrown);
                    }
                    exchange.whenEnded(() -> {
                        api.giveBackForRead(readerBytes);
                        api.readQuota().leave(caller.name(), this);
                        ended.complete(true);
                    });
                },
                api.loop());
    }

    /** It is given back once the reader has left its group, or was never opened. */
    private Weft userClient() {
        api.requireFormat();
        CompletableFuture<Object> done = new CompletableFuture<>();
        api.members().admit(exchange, done);
        Weft client = api.clients().borrow(caller, done);
        exchange.whenEnded(() -> closed.whenCompleteAsync((left, thrown) -> done.complete(true), api.loop()));
        return client;
    }

    private ReaderBuilder builder(Weft client, Query query) {
        ReaderBuilder builder = Internals.forUser(client.reader(), caller)
                .topics(query.all("topic"))
                .bufferBytes(BUFFER_BYTES);
        query.all("topic").forEach(topic -> MessagesApi.require(caller, Principal.Right.READ, topic));
        if (!caller.mayAny(Principal.Right.READ)) {
            throw Problem.DENIED.because("these credentials may read no topic: ask an admin for the right");
        }
        query.bytes("key").ifPresent(builder::key);
        String from = query.text("from").orElse("start");
        if (from.startsWith(KEPT)) {
            return builder.fromKept(Query.parseNumber("from", from.substring(KEPT.length()), 0, Long.MAX_VALUE));
        }
        return switch (from) {
            case "start", "" + ReadBounds.ANEW -> builder.fromStart();
            case "end" -> builder.fromEnd();
            default -> {
                isBare = !from.contains(".");
                yield isBare ? builder.from(query.number("from").orElseThrow()) : builder.from(Bookmark.parse(from));
            }
        };
    }

    private void begin(Reader opened) {
        reader = opened;
        Sockets.showProgress(exchange.channel());
        if (member == null) {
            exchange.answerHeaders().set("weft-from", opened.position());
            String bookmark = bookmark();
            if (endsWithBookmark || beatsWithLines || bookmark.length() <= MAX_BOOKMARK_CHARS) {
                exchange.answerHeaders().set("weft-bookmark", bookmark);
            }
        }
        if (!follow && wanted == Long.MAX_VALUE) {
            stateEnd(opened);
        }
        if (follow) {
            exchange.beginStream();
            heartbeat = new Heartbeat(exchange, member != null || beatsWithLines, this::sign);
        }
        if (member != null) {
            member.begin(opened);
        }
        opened.onNews(this::wake);
        wake();
    }

    /** A space before the next line means nothing to JSON, so it suits a client that takes each line for a message. */
    private String sign() {
        if (member != null) {
            return member.heartbeat() + "\n";
        }
        return beatsWithLines ? "{\"heartbeat\":true,\"from\":\"" + bookmark() + "\"}\n" : " ";
    }

    private String bookmark() {
        return afterLoss == null
                ? Objects.requireNonNull(reader).bookmark().toString()
                : Long.toString(afterLoss.refused());
    }

    private void stateEnd(Reader source) {
        statedEnd = Math.max(source.position(), source.end());
        exchange.answerHeaders().set("weft-end", statedEnd);
    }

    /** A reader's end moves with compaction once it has got there. The answer can follow only until its header has left. */
    private boolean stopsAtStatedEnd(Reader source) {
        if (source.end() > statedEnd && exchange.isUnanswered()) {
            stateEnd(source);
        }
        return source.end() > statedEnd;
    }

    private void wake() {
        more = true;
        if (!due) {
            due = true;
            api.loop().execute(this::resume);
        }
    }

    private void resume() {
        due = false;
        exchange.attempt(() -> {
            Reader source = Objects.requireNonNull(reader);
            if (wanted == 0 || (afterLoss == null && (source.isFinished() || stopsAtStatedEnd(source)))) {
                finish();
            } else {
                api.readQuota().inTurn(caller.name(), this);
            }
        });
    }

    private void finish() {
        if (endsWithBookmark) {
            exchange.stream(Unpooled.copiedBuffer("{\"from\":\"" + bookmark() + "\"}\n", StandardCharsets.UTF_8));
        }
        exchange.endStream();
    }

    /** A piece's size is known only once it is printed. So one may pass the share's limit, and then only small ones go on until there is room. */
    @Override
    public void onTurn() {
        if (due) {
            return;
        }
        onlySmall = unsent.usedBytes() >= unsent.limitBytes();
        if (!onlySmall || !needsRoom) {
            needsRoom = false;
            exchange.attempt(this::sendPiece);
            return;
        }
        due = true;
        keepFreeing();
        Runnable onRoom = () -> {
            unsent.giveBack(1);
            resume();
        };
        if (unsent.takeOrWait(1, api.loop(), onRoom)) {
            api.loop().execute(onRoom);
        }
    }

    @Override
    public void onWaiting() {
        exchange.attempt(this::freeIfAwaited);
        if (exchange.isUnanswered() && api.loop().nowNs() - startNs > Times.CLIENT_TIMEOUT_NS) {
            exchange.fail(Problem.THROTTLED.because("this user's read.rate is spent: read less"));
        }
    }

    private void sendPiece() {
        ByteBuf piece = api.loop().allocator().compositeDirectBuffer(Integer.MAX_VALUE);
        try (MessagePrinter printer = new MessagePrinter(new ByteBufOutputStream(piece), isTerse)) {
            fill(piece, printer);
        } catch (LargeLine next) {
            needsRoom = true;
            more = true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            // The lines before an error count.
            send(piece);
        }
    }

    private void fill(ByteBuf piece, MessagePrinter printer) {
        Reader source = Objects.requireNonNull(reader);
        long mostBytes = Math.min(
                onlySmall ? LargeLine.SMALL_BYTES : PIECE_BYTES, api.readQuota().turnBytes(caller.name()));
        Consumer<MessageView> print = message -> print(message, printer);
        // News that a poll itself brings must not start a second step beside this one.
        due = true;
        more = false;
        exchange.deadline().clear();
        long from = source.position();
        for (int seen = 0; seen < PIECE_MESSAGES && wanted > 0 && piece.readableBytes() < mostBytes; seen++) {
            int polled = member == null ? poll(source, print) : member.poll(printer, print, onlySmall);
            if (afterLoss == null && stopsAtStatedEnd(source)) {
                break;
            } else if (polled == 0) {
                // A poll also returns nothing after a long stretch without a wanted message.
                more |= source.position() > from;
                return;
            }
        }
        more = true;
    }

    private int poll(Reader source, Consumer<MessageView> print) {
        if (afterLoss == null) {
            try {
                return source.poll(Duration.ZERO, 1, print);
            } catch (TrimmedException loss) {
                afterLoss = new LossSearch(source, loss, isBare);
            }
        }
        if (onlySmall) {
            throw new LargeLine();
        }
        return afterLoss.poll(print);
    }

    private void print(MessageView message, MessagePrinter printer) {
        try {
            if (caller.may(Principal.Right.READ, message.topic())) {
                if (onlySmall) {
                    LargeLine.check(message);
                }
                if (member == null) {
                    printer.print(message);
                } else {
                    member.deliver(printer, message);
                }
                wanted--;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void send(ByteBuf piece) {
        if (!piece.isReadable()) {
            piece.release();
            due = false;
            if (more) {
                wake();
            } else if (member != null && member.awaitsCommit()) {
                keepFreeing();
            }
            return;
        }
        int bytes = piece.capacity();
        unsent.take(bytes);
        api.readQuota().spend(caller.name(), piece.readableBytes());
        ChannelFuture write = exchange.stream(piece);
        if (heartbeat != null) {
            heartbeat.onWrite(write);
        }
        // A message of 8 MiB may print as several times that.
        makeWay(
                write,
                backlog.sentBytes(),
                0,
                api.loop().nowNs() + Pace.longestHoldNs() * (1 + (bytes - 1) / (8 << 20)));
        write.addListener(written -> {
            unsent.giveBack(bytes);
            if (written.isSuccess()) {
                api.loop().execute(this::resume);
            } else {
                exchange.channel().close();
            }
        });
    }

    private void freeIfAwaited() {
        if (api.memory(MemoryUse.HTTP_READS).isAwaited()
                || api.memory(MemoryUse.HTTP_BATCHES).isAwaited()) {
            Objects.requireNonNull(reader).freeBuffers();
        }
    }

    /** Until its next poll. */
    private void keepFreeing() {
        freeIfAwaited();
        exchange.deadline().set(TICK, this::keepFreeing);
    }

    /** Until its next poll, it gives what it has read ahead to any who wait for memory. Unread lines can only go with the connection. */
    private void makeWay(ChannelFuture write, long sentBefore, int stoodTicks, long dueNs) {
        exchange.deadline().set(TICK, () -> {
            freeIfAwaited();
            long sent = backlog.sentBytes();
            boolean moves = sent > sentBefore
                    || (!write.isDone() && Sockets.hasSentWithin(exchange.channel(), TICK.multipliedBy(2)));
            boolean isTooSlow = api.loop().nowNs() - dueNs > 0 || (!moves && stoodTicks >= STANDSTILL_TICKS);
            if (isTooSlow && !write.isDone() && unsent.isAwaited()) {
                exchange.abort();
            } else {
                makeWay(write, sent, moves ? 0 : stoodTicks + 1, dueNs);
            }
        });
    }
}
