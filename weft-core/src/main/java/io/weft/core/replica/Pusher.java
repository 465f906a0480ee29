package io.weft.core.replica;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.weft.core.host.Host;
import io.weft.core.segment.StoreSettings;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.TagTable;
import io.weft.protocol.index.Tags;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.FetchMessages;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a broker's new batches to readers at the tail, ahead of their order, so that the bytes travel while they are
 * synced and ordered. The loops that serve fetches do the sending, so a writer only hands over a reference. Each passes over
 * the batches once for all its filtered readers.
 *
 * <p>Nothing waits for a reader. What its loop or its socket has no room for is left out, and the reader fetches that.
 */
public final class Pusher {
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final int MAX_FILTERED_READERS = 1024;

    private final Semaphore fullPlaces;
    private final Semaphore filteredPlaces;
    private final MemoryShare filters;
    private final Counter servedBytes;
    private final List<Lane> lanes = new CopyOnWriteArrayList<>();

    public Pusher(Host host) {
        int fullReaders = host.settings().get(StoreSettings.PUSH_READERS);
        this.fullPlaces = new Semaphore(fullReaders);
        this.filteredPlaces = new Semaphore(fullReaders == 0 ? 0 : MAX_FILTERED_READERS);
        this.filters = host.memory().share(MemoryUse.FILTERS);
        this.servedBytes = host.metrics().counter("weft.store.served.bytes");
    }

    /** Lets the sessions of one loop ask for pushes. */
    public Routes addTo(Routes routes, Loop loop) {
        Lane lane = new Lane(loop);
        lanes.add(lane);
        return routes.onNotice(FetchMessages.Push.class, (session, push) -> lane.addFull(session))
                .onNotice(FetchMessages.PushSelected.class, (session, push) -> lane.addFiltered(session, push.filter()))
                .onClose((session, cause) -> lane.remove(session));
    }

    /** Any loop may call it, with records that will not change. */
    public void push(long segment, int offset, ByteBuf records) {
        for (Lane lane : lanes) {
            lane.offer(segment, offset, records);
        }
    }

    private static boolean mayReadAll(Session session) {
        return session.connection().principal().mayAll(Principal.Right.READ);
    }

    private static boolean hasRoom(Session session) {
        return session.isOpen() && session.connection().isWritable();
    }

    private static final class FilteredReader {
        final Session session;
        final Filter filter;

        @Nullable
        SelectionFrame frame;

        FilteredReader(Session session, Filter filter) {
            this.session = session;
            this.filter = filter;
        }
    }

    /** The readers of one loop. */
    private final class Lane {
        private final Loop loop;
        private final AtomicInteger queuedBytes = new AtomicInteger();
        private final Set<Session> full = new LinkedHashSet<>();
        private final Map<Session, FilteredReader> filtered = new LinkedHashMap<>();
        private final TagTable<FilteredReader> table = new TagTable<>();
        private final MessageSelector selector = new MessageSelector();
        private final List<FilteredReader> matched = new ArrayList<>();
        private final Consumer<FilteredReader> match = matched::add;
        private final List<FilteredReader> served = new ArrayList<>();
        private volatile boolean hasReaders;

        Lane(Loop loop) {
            this.loop = loop;
        }

        void addFull(Session session) {
            remove(session);
            if (mayReadAll(session) && fullPlaces.tryAcquire()) {
                full.add(session);
                hasReaders = true;
            } else {
                session.close();
            }
        }

        void addFiltered(Session session, Filter filter) {
            remove(session);
            if (!mayReadAll(session) || !filteredPlaces.tryAcquire()) {
                session.close();
            } else if (filters.tryTake(filter.memoryBytes())) {
                FilteredReader reader = new FilteredReader(session, filter);
                filtered.put(session, reader);
                table.add(reader, filter);
                hasReaders = true;
            } else {
                filteredPlaces.release();
                session.close();
            }
        }

        void remove(Session session) {
            if (full.remove(session)) {
                fullPlaces.release();
            }
            FilteredReader reader = filtered.remove(session);
            if (reader != null) {
                table.remove(reader);
                filters.giveBack(reader.filter.memoryBytes());
                filteredPlaces.release();
            }
            hasReaders = !full.isEmpty() || !filtered.isEmpty();
        }

        void offer(long segment, int offset, ByteBuf records) {
            if (hasReaders && queuedBytes.get() < MAX_QUEUED_BYTES) {
                ByteBuf kept = records.retainedSlice();
                queuedBytes.addAndGet(kept.readableBytes());
                loop.execute(() -> send(segment, offset, kept));
            }
        }

        private void send(long segment, int offset, ByteBuf records) {
            queuedBytes.addAndGet(-records.readableBytes());
            for (Session session : full) {
                if (hasRoom(session)) {
                    servedBytes.increment(records.readableBytes());
                    session.connection().send(frame(session, segment, offset, 0), records.retainedSlice());
                }
            }
            if (!filtered.isEmpty()) {
                select(segment, offset, records);
            }
            records.release();
        }

        private void select(long segment, int offset, ByteBuf records) {
            int length;
            for (int index = 0; index < records.writerIndex(); index += length) {
                length = Records.claimedLength(records, index);
                selector.batch().wrapChecked(records, index + Records.HEADER_BYTES, length - Records.HEADER_BYTES);
                table.forEach(Tags.of(selector.batch()), match);
                for (FilteredReader reader : matched) {
                    if (reader.frame == null && hasRoom(reader.session)) {
                        int guess = Math.max(length, (records.writerIndex() - index) / filtered.size()) * 17 / 16;
                        reader.frame = new SelectionFrame(
                                frame(reader.session, segment, offset + index, guess), segment, reader.filter);
                        served.add(reader);
                    }
                    add(reader, records, index, offset + index);
                }
                matched.clear();
            }
            served.forEach(this::flush);
            served.clear();
        }

        private void add(FilteredReader reader, ByteBuf records, int index, int offset) {
            try {
                if (reader.frame != null) {
                    reader.frame.add(selector, records, index, offset);
                }
            } catch (IOException e) {
                // It fetches the batch instead, and hears the cause then.
                reader.session.close();
            }
        }

        private void flush(FilteredReader reader) {
            SelectionFrame frame = reader.frame;
            reader.frame = null;
            if (frame != null) {
                servedBytes.increment(frame.bytes().readableBytes() - Connection.HEADER_BYTES);
                reader.session.connection().send(frame.bytes());
            }
        }

        private ByteBuf frame(Session session, long segment, int offset, int moreBytes) {
            ByteBuf frame = session.connection().frame(FrameType.APPEND, FetchMessages.PUSHED_HEADER_BYTES + moreBytes);
            return frame.writeLong(segment).writeInt(offset);
        }
    }
}
