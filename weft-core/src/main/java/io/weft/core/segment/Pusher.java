package io.weft.core.segment;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.weft.core.host.Host;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.segment.FetchMessages;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Sends a broker's new batches to a few readers at the tail, ahead of their order, so that the bytes travel while they are
 * synced and ordered. The loops that serve fetches do the sending, so a writer only hands over a reference.
 *
 * <p>Nothing waits for a reader. What its loop or its socket has no room for is left out, and the reader fetches that.
 */
public final class Pusher {
    private static final int MAX_QUEUED_BYTES = 4 << 20;

    private final int maxReaders;
    private final Counter servedBytes;
    private final List<Reader> readers = new CopyOnWriteArrayList<>();

    public Pusher(Host host) {
        this.maxReaders = host.settings().get(StoreSettings.PUSH_READERS);
        this.servedBytes = host.metrics().counter("weft.store.served.bytes");
    }

    /** Lets the sessions of one loop ask for pushes. */
    Routes addTo(Routes routes, Loop loop) {
        return routes.onNotice(FetchMessages.Push.class, (session, push) -> {
                    if (!session.connection().principal().mayAll(Principal.Right.READ) || !admit(loop, session)) {
                        session.close();
                    }
                })
                .onClose((session, cause) -> readers.removeIf(reader -> reader.session == session));
    }

    /** Any loop may call it, with records that will not change. */
    public void push(long segment, int offset, ByteBuf records) {
        if (!readers.isEmpty()) {
            readers.forEach(reader -> reader.push(segment, offset, records));
        }
    }

    private synchronized boolean admit(Loop loop, Session session) {
        return readers.size() < maxReaders && readers.add(new Reader(loop, session));
    }

    private final class Reader {
        private final Loop loop;
        private final Session session;
        private final AtomicInteger queuedBytes = new AtomicInteger();

        Reader(Loop loop, Session session) {
            this.loop = loop;
            this.session = session;
        }

        void push(long segment, int offset, ByteBuf records) {
            if (queuedBytes.get() < MAX_QUEUED_BYTES) {
                ByteBuf kept = records.retainedSlice();
                queuedBytes.addAndGet(kept.readableBytes());
                loop.execute(() -> send(segment, offset, kept));
            }
        }

        private void send(long segment, int offset, ByteBuf records) {
            queuedBytes.addAndGet(-records.readableBytes());
            Connection connection = session.connection();
            if (session.isOpen() && connection.isWritable()) {
                servedBytes.increment(records.readableBytes());
                ByteBuf frame = connection.frame(FrameType.APPEND, FetchMessages.PUSHED_HEADER_BYTES);
                connection.send(frame.writeLong(segment).writeInt(offset), records);
            } else {
                records.release();
            }
        }
    }
}
