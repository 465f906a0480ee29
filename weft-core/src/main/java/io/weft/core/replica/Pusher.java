package io.weft.core.replica;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.weft.core.host.Host;
import io.weft.core.segment.StoreSettings;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.DigestRows;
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
import io.weft.protocol.net.ThrottledTask;
import io.weft.protocol.quota.Accounts;
import io.weft.protocol.quota.Direction;
import io.weft.protocol.quota.Throttle;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.FetchMessages;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a broker's new batches to readers at the tail, ahead of their order, so that the bytes travel while they are
 * synced and ordered. The loops that serve fetches do the sending, so a writer only hands over a reference. Each passes over
 * the batches once for all its filtered readers, and selects once for all that have the same filter.
 *
 * <p>Nothing waits for a reader. What its loop, its socket, its quota or the node's memory has no room for is left out, and the reader
 * fetches that. However many filters there are, a loop holds only a few MiB of selections at a time.
 */
public final class Pusher {
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final int MAX_SELECTED_BYTES = 4 << 20;

    /** A reader has reserved no memory for a push, and a node may run hundreds of filtered ones. */
    private static final int MAX_ITEM_BYTES = 1 << 20;

    /** Less than the two syncs that lie between a push and its order, however near the nodes are. */
    private static final long LEAST_SLACK_NS = 1_500_000;

    private final Semaphore fullPlaces;
    private final boolean pushes;
    private final MemoryShare filters;
    private final MemoryShare unsent;
    private final Accounts accounts;
    private final Counter servedBytes;
    private final ReaderLoad load;
    private final List<Lane> lanes = new CopyOnWriteArrayList<>();

    /** How long a push can wait for others, and still come before its order. */
    private volatile long slackNs = LEAST_SLACK_NS;

    public Pusher(Host host) {
        int fullReaders = host.settings().get(StoreSettings.PUSH_READERS);
        this.fullPlaces = new Semaphore(fullReaders);
        this.pushes = fullReaders > 0;
        this.filters = host.memory().share(MemoryUse.FILTERS);
        this.unsent = host.memory().share(MemoryUse.UNSENT_FRAMES);
        this.accounts = host.accounts();
        this.servedBytes = host.metrics().counter(ReaderLoad.SERVED_BYTES);
        this.load = new ReaderLoad(host.metrics());
    }

    public ReaderLoad load() {
        return load;
    }

    /** Lets the sessions of one loop ask for pushes. */
    public Routes addTo(Routes routes, Loop loop) {
        Lane lane = new Lane(loop);
        lanes.add(lane);
        return routes.onNotice(FetchMessages.Push.class, (session, push) -> lane.addFull(session))
                .onNotice(FetchMessages.PushSelected.class, (session, push) -> lane.addFiltered(session, push.filter()))
                .onClose((session, cause) -> lane.remove(session));
    }

    /** Any loop may call it, with records that will not change. Storing them takes {@code storeNs} at least, and so does ordering them. */
    public void push(long segment, int offset, ByteBuf records, long storeNs) {
        load.onPublished(records.readableBytes());
        slackNs = Math.max(LEAST_SLACK_NS, Math.min(2 * storeNs, 8 * LEAST_SLACK_NS));
        for (Lane lane : lanes) {
            lane.offer(segment, offset, records);
        }
    }

    boolean hasReadersOn(Loop loop) {
        return lanes.stream().anyMatch(lane -> lane.loop == loop && lane.hasReaders);
    }

    private static boolean mayReadAll(Session session) {
        return session.connection().principal().mayAll(Principal.Right.READ);
    }

    private record Sent(long segment, int offset, ByteBuf records) {}

    /** The readers of one loop that have the same filter. */
    private static final class Audience {
        final Filter filter;
        final List<Session> sessions = new ArrayList<>(1);
        long lastRound;
        int firstOffset;

        @Nullable
        SelectionFrame items;

        Audience(Filter filter) {
            this.filter = filter;
        }
    }

    /** The readers of one loop. */
    private final class Lane {
        private final Loop loop;
        private final Queue<Sent> queue = new ConcurrentLinkedQueue<>();
        private final AtomicInteger queuedBytes = new AtomicInteger();
        private final AtomicBoolean notified = new AtomicBoolean();
        private final Throttle quotas;
        private final ThrottledTask sending;
        private final Set<Session> full = new LinkedHashSet<>();
        private final Map<Session, Audience> filtered = new HashMap<>();
        private final Map<Filter, Audience> audiences = new HashMap<>();
        private final TagTable<Audience> table = new TagTable<>();
        private final MessageSelector selector = new MessageSelector();
        private final List<Audience> matched = new ArrayList<>();
        private final Consumer<Audience> match = matched::add;
        private final List<Audience> served = new ArrayList<>();
        private long selectedBytes;
        private long round;
        private int woken;
        private volatile boolean hasReaders;

        Lane(Loop loop) {
            this.loop = loop;
            this.quotas = new Throttle(loop, accounts, Direction.READ);
            this.sending = new ThrottledTask(loop, () -> slackNs, this::sendQueued);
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
            if (pushes && mayReadAll(session) && filters.tryTake(filter.memoryBytes())) {
                Audience audience = audiences.computeIfAbsent(filter, Audience::new);
                if (audience.sessions.isEmpty()) {
                    table.add(audience, filter);
                }
                audience.sessions.add(session);
                filtered.put(session, audience);
                hasReaders = true;
            } else {
                session.close();
            }
        }

        void remove(Session session) {
            if (full.remove(session)) {
                fullPlaces.release();
            }
            Audience audience = filtered.remove(session);
            if (audience != null) {
                audience.sessions.remove(session);
                if (audience.sessions.isEmpty()) {
                    table.remove(audience);
                    audiences.remove(audience.filter);
                }
                filters.giveBack(audience.filter.memoryBytes());
            }
            hasReaders = !full.isEmpty() || !filtered.isEmpty();
        }

        void offer(long segment, int offset, ByteBuf records) {
            if (hasReaders && queuedBytes.get() < MAX_QUEUED_BYTES) {
                boolean isFull = queuedBytes.addAndGet(records.readableBytes()) > MAX_QUEUED_BYTES / 4;
                queue.add(new Sent(segment, offset, records.retainedSlice()));
                if (!notified.getAndSet(true) || isFull) {
                    loop.execute(isFull ? sending::endRest : sending::request);
                }
            }
        }

        /** Returns to how many filtered readers it has sent something. */
        private int sendQueued() {
            notified.set(false);
            round++;
            woken = 0;
            for (int left = queue.size(); left > 0; left--) {
                send(queue.remove());
            }
            // The loops share the machine, so each rests for the others' packets too.
            return woken > ThrottledTask.FEW ? woken * lanes.size() : woken;
        }

        private void send(Sent sent) {
            queuedBytes.addAndGet(-sent.records.readableBytes());
            if (!full.isEmpty()) {
                int crc = selector.checksums().crcOfRecords(sent.records, sent.segment, sent.offset);
                sendTo(full, sent.segment, sent.offset, sent.records, crc);
            }
            if (!filtered.isEmpty()) {
                select(sent.segment, sent.offset, sent.records);
            }
            sent.records.release();
        }

        private void select(long segment, int offset, ByteBuf records) {
            int length;
            for (int index = 0; index < records.writerIndex(); index += length) {
                length = Records.claimedLength(records, index);
                if (DigestRows.isRecord(records, index)) {
                    continue;
                }
                selector.batch().wrapChecked(records, index + Records.HEADER_BYTES, length - Records.HEADER_BYTES);
                table.forEach(Tags.of(selector.batch()), match);
                for (Audience audience : matched) {
                    add(audience, segment, offset, records, index);
                    if (selectedBytes > MAX_SELECTED_BYTES) {
                        sendSelected(segment);
                    }
                }
                matched.clear();
            }
            sendSelected(segment);
        }

        private void add(Audience audience, long segment, int offset, ByteBuf records, int index) {
            int roomBytes = (int) Math.max(0, Math.min(MAX_ITEM_BYTES, unsent.spareBytes()));
            SelectionFrame items = audience.items;
            if (items == null) {
                int guess = Math.min(roomBytes, (records.writerIndex() - index) / audiences.size() * 17 / 16);
                items = new SelectionFrame(loop.allocator().directBuffer(guess), segment, audience.filter);
                audience.items = items;
                audience.firstOffset = offset + index;
                served.add(audience);
            } else {
                selectedBytes -= items.bytes().capacity();
            }
            try {
                items.add(selector, records, index, offset + index, roomBytes);
            } catch (IOException e) {
                // They fetch the batch instead, and hear the cause then.
                audience.sessions.forEach(Session::close);
            }
            selectedBytes += items.bytes().capacity();
        }

        private void sendSelected(long segment) {
            for (Audience audience : served) {
                ByteBuf items = Objects.requireNonNull(audience.items).bytes();
                audience.items = null;
                if (items.isReadable()) {
                    sendTo(
                            audience.sessions,
                            segment,
                            audience.firstOffset,
                            items,
                            selector.checksums().crc(items, 0, items.writerIndex()));
                    woken += audience.lastRound == round ? 0 : audience.sessions.size();
                    audience.lastRound = round;
                }
                items.release();
            }
            served.clear();
            selectedBytes = 0;
        }

        private void sendTo(Collection<Session> sessions, long segment, int offset, ByteBuf bytes, int crc) {
            for (Session session : sessions) {
                Connection connection = session.connection();
                String user = connection.principal().name();
                if (session.isOpen()
                        && connection.isWritable()
                        && bytes.readableBytes() <= unsent.spareBytes()
                        && quotas.isAmple(user)) {
                    quotas.spend(user, bytes.readableBytes());
                    servedBytes.increment(bytes.readableBytes());
                    ByteBuf frame = connection.frame(FrameType.APPEND, FetchMessages.PUSHED_HEADER_BYTES);
                    connection.send(frame.writeLong(segment).writeInt(offset), bytes.retainedSlice(), crc);
                }
            }
        }
    }
}
