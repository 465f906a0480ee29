package io.weft.core.index;

import io.netty.buffer.ByteBuf;
import io.weft.core.cluster.Cluster;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.Slice;
import io.weft.protocol.index.Entries;
import io.weft.protocol.index.IndexMessages.FollowEntries;
import io.weft.protocol.index.IndexMessages.FollowFailed;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import java.util.List;

/** One reader's place in the index. It sends entries without gaps, as far as the reader's credit and socket allow. */
final class EntryFollower {
    private final Cluster cluster;
    private final Epochs epochs;
    private final Session session;
    private final Granted slice = new Granted();
    private long position;
    private long creditBytes;
    private boolean ended;

    EntryFollower(Cluster cluster, Epochs epochs, Session session, FollowEntries follow) {
        this.cluster = cluster;
        this.epochs = epochs;
        this.session = session;
        this.position = follow.position();
        this.creditBytes = follow.creditBytes();
    }

    void addCredit(int bytes) {
        creditBytes += bytes;
        pump();
    }

    void pump() {
        while (!ended
                && creditBytes > 0
                && session.isOpen()
                && session.connection().isWritable()) {
            long start = cluster.view().start();
            if (position < start) {
                ended = true;
                session.tell(new FollowFailed(new Failure(
                        Failure.Code.TRIMMED,
                        "position " + position + " has been trimmed: the first position kept is " + start)));
            } else if (epochs.read(Key.POSITION, position, each -> each.messages() > 0) instanceof Lookup.Found found) {
                send(found.epochs());
            } else {
                // If it is trimmed, the view that says so is on its way, and names the first position kept.
                return;
            }
        }
    }

    void heartbeat() {
        if (!ended && session.connection().isWritable()) {
            session.connection().send(frame().writeLong(position));
        }
    }

    private void send(List<Epoch> run) {
        ByteBuf frame = frame();
        for (int i = 0; i < run.size(); i++) {
            slice.start(run.get(i));
            while (creditBytes > 0 && slice.next()) {
                if (slice.endPosition() > position && slice.messages() > 0) {
                    write(frame);
                }
            }
        }
        session.connection().send(frame);
    }

    /** Writes the slice's entries from the one that holds the reader's position. */
    private void write(ByteBuf frame) {
        epochs.open(slice);
        ByteBuf bytes = slice.body();
        int at = slice.bodyIndex() + Slice.HEADER_BYTES;
        int end = Slice.entriesEnd(bytes, slice.bodyIndex());
        long first = slice.firstPosition();
        for (; first + Entries.messages(bytes, at) <= position; at += Entries.BYTES) {
            first += Entries.messages(bytes, at);
        }
        if (frame.readableBytes() == Connection.HEADER_BYTES) {
            frame.writeLong(first);
        }
        creditBytes -= end - at;
        frame.writeBytes(bytes, at, end - at);
        position = slice.endPosition();
    }

    private ByteBuf frame() {
        return session.connection().frame(FrameType.EPOCHS, 256);
    }
}
