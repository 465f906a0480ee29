package io.weft.core.epochlog;

import io.netty.buffer.ByteBuf;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.SliceEntries;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Partitions;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.index.Entries;
import io.weft.protocol.index.IndexMessages.FollowFailed;
import io.weft.protocol.index.PackedEntries;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One reader's place in the index. It sends entries without gaps, as far as the reader's credit and socket allow. A filtered
 * reader gets its entries from a {@link TagScan}, and holes for the rest.
 */
final class EntrySender {
    private static final int MOST_FRAME_BYTES = 32 << 10;

    private final Epochs epochs;
    private final LongSupplier firstKept;
    private final Session session;
    private final Granted slice = new Granted();
    private final @Nullable Filter filter;

    /** By the ids of the filter's topics, if it names partitions. */
    private final Long2ObjectOpenHashMap<Partitions> partitions = new Long2ObjectOpenHashMap<>(0);

    private final TagScan scan;

    /** It has been sent all that it wants below this position. */
    private long position;

    private long sentPosition;
    private long creditBytes;
    private @Nullable ByteBuf selected;

    /** Where the frame that is being filled is cut. */
    private long frameBytes;

    private boolean inPass;
    private boolean ended;

    /** With no filter, it is sent the entries as they are stored. */
    EntrySender(
            Epochs epochs,
            TagScan scan,
            LongSupplier firstKept,
            Session session,
            long position,
            int creditBytes,
            @Nullable Filter filter) {
        this.epochs = epochs;
        this.firstKept = firstKept;
        this.session = session;
        this.position = position;
        this.sentPosition = position;
        this.creditBytes = creditBytes;
        this.filter = filter;
        this.scan = scan;
        if (filter != null && !filter.partitions().isEmpty()) {
            filter.topics().forEach(topic -> partitions.put(Topics.id(topic), filter.partitionsOf(topic)));
        }
    }

    @Nullable
    Filter filter() {
        return filter;
    }

    long position() {
        return position;
    }

    void addCredit(int bytes) {
        creditBytes += bytes;
        pump();
    }

    void pump() {
        while (canSend()) {
            long start = firstKept.getAsLong();
            if (position < start) {
                fail(new Failure(
                        Failure.Code.TRIMMED,
                        "position " + position + " has been trimmed: the first position kept is " + start));
            } else if (filter != null) {
                scan.await(this);
                return;
            } else if (epochs.readMessages(position) instanceof EpochLookup.Found found) {
                send(found.epochs());
            } else {
                // If it is trimmed, the view that says so is on its way, and names the first position kept.
                return;
            }
        }
    }

    void fail(Failure cause) {
        ended = true;
        session.tell(new FollowFailed(cause));
    }

    void heartbeat() {
        if (sentPosition < position && canSend()) {
            sendSelected();
        } else if (!ended && session.connection().isWritable()) {
            session.connection().send(frame().writeLong(sentPosition));
        }
    }

    /** Whether there are entries that it has yet to be offered, and it could take them. */
    boolean isBehind() {
        return position < epochs.endPosition() && canSend();
    }

    /** Returns whether it takes part in a scan from one position up to another. */
    boolean beginPass(long from, long to) {
        inPass = position >= from && position < to && canSend();
        measureRoom();
        return inPass;
    }

    /** Takes a batch if it is in the pass, and returns whether that used up its credit or filled its frame. */
    boolean offer(SliceEntries batch) {
        if (!inPass || batch.endPosition() <= position || isOfAnotherPartition(batch.digest)) {
            return false;
        }
        ByteBuf frame = holesUpTo(batch.firstPosition());
        writeSelected(frame, batch.segment, batch.offset, batch.length, batch.messages);
        position = batch.endPosition();
        sentPosition = position;
        inPass = hasRoom(frame);
        return !inPass;
    }

    private boolean isOfAnotherPartition(DigestHeader batch) {
        Partitions wanted = partitions.isEmpty() || !batch.isKnown() ? null : partitions.get(batch.topic());
        int partition = wanted == null ? -1 : batch.partition(wanted.count());
        return wanted != null && partition >= 0 && !wanted.has(partition);
    }

    /** Returns whether it was sent anything. */
    boolean endPass(long reached) {
        position = inPass ? Math.max(position, reached) : position;
        inPass = false;
        boolean hasAny = selected != null;
        if (hasAny) {
            sendSelected();
        }
        return hasAny;
    }

    /** One pass fills many readers' frames before any is counted, so none takes all that there is. */
    private void measureRoom() {
        frameBytes = Math.min(MOST_FRAME_BYTES, session.connection().sendableBytes());
    }

    private boolean canSend() {
        return !ended
                && creditBytes > 0
                && session.isOpen()
                && session.connection().isWritable();
    }

    private boolean hasRoom(ByteBuf frame) {
        return creditBytes > 0 && frame.readableBytes() < frameBytes;
    }

    /** Its turn in the scan is over. It hears how far that got, and asks for another if it is still behind. */
    void onTurnEnded() {
        if (sentPosition < position && canSend()) {
            sendSelected();
        }
        pump();
    }

    private void sendSelected() {
        session.connection().send(holesUpTo(position));
        selected = null;
    }

    /** The frame that is being filled. Only the first entry of all can begin below what has been sent. */
    private ByteBuf holesUpTo(long end) {
        ByteBuf frame = selected != null ? selected : frame().writeLong(Math.min(end, sentPosition) | mark(end));
        selected = frame;
        while (sentPosition < end) {
            int skipped = (int) Math.min(Integer.MAX_VALUE, end - sentPosition);
            writeSelected(frame, Entries.HOLE, 0, 0, skipped);
            sentPosition += skipped;
        }
        return frame;
    }

    /** Credit counts whole entries, which is what the reader keeps. */
    private void writeSelected(ByteBuf frame, long segment, int offset, int length, int messages) {
        PackedEntries.write(frame, segment, offset, length, messages);
        creditBytes -= Entries.BYTES;
    }

    private void send(List<Epoch> run) {
        ByteBuf frame = frame();
        measureRoom();
        for (int i = 0; i < run.size() && hasRoom(frame); i++) {
            slice.start(run.get(i));
            while (hasRoom(frame) && slice.next()) {
                if (slice.endPosition() > position && slice.messages() > 0) {
                    write(frame);
                }
            }
        }
        session.connection().send(frame);
    }

    /** Writes the slice's entries from the one that holds the reader's position, as far as the frame has room. */
    private void write(ByteBuf frame) {
        for (SliceEntries batch = epochs.entries(slice); frame.readableBytes() < frameBytes && batch.next(); ) {
            if (batch.endPosition() > position) {
                if (frame.readableBytes() == Connection.HEADER_BYTES) {
                    frame.writeLong(batch.firstPosition() | mark(batch.firstPosition()));
                }
                Entries.write(frame, batch.segment, batch.offset, batch.length, batch.messages, batch.tag);
                creditBytes -= Entries.BYTES;
                position = batch.endPosition();
            }
        }
        sentPosition = position;
    }

    private long mark(long first) {
        return session.connection().peerRelease() >= 6 && epochs.isRecent(first) ? Entries.RECENT : 0;
    }

    private ByteBuf frame() {
        return session.connection().frame(FrameType.EPOCHS, 256);
    }
}
