package io.weft.client.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.segment.FetchMessages;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Has the brokers push to a reader while it is at the tail. It stops them for a while when too much of that goes to waste,
 * because the reader is slow or the order is late. Each connection goes to the worker that has the fewest, and it lives on the first.
 */
final class Pushes {
    private static final int TAIL_TICKS = 4;
    private static final int RETRY_TICKS = 100;
    private static final int MOST_ASKED_AGAIN = 64;

    /** A reader that has only stumbled, as at its start, rests this long. The rest doubles until pushes have done well. */
    private static final int FIRST_REST_TICKS = 6;

    private final List<ReadContext> workers;
    private final @Nullable Filter filter;
    private final PushedRecords ahead;
    private final Map<String, Link> links = new LinkedHashMap<>();
    private int round;
    private int tailTicks;
    private int restTicks;
    private int nextRestTicks = FIRST_REST_TICKS;

    Pushes(List<ReadContext> workers, @Nullable Filter filter, PushedRecords ahead) {
        this.filter = filter;
        this.workers = workers;
        this.ahead = ahead;
    }

    /** {@code lateTicks} is how long the reader has waited for its next bytes. Pushes of later ones would take the link from those. */
    void tick(boolean atTail, boolean readerWaits, long lateTicks) {
        tailTicks = atTail ? Math.min(TAIL_TICKS, tailTicks + 1) : 0;
        restTicks = Math.max(0, restTicks - 1);
        if (ahead.tick(readerWaits) || (!links.isEmpty() && lateTicks > 2 * PushedRecords.MAX_AGE_TICKS)) {
            disconnect();
            ahead.onStopped();
            restTicks = nextRestTicks;
            nextRestTicks = Math.min(RETRY_TICKS, 2 * nextRestTicks);
        } else if (restTicks == 0 && tailTicks == TAIL_TICKS) {
            nextRestTicks = links.isEmpty() ? nextRestTicks : FIRST_REST_TICKS;
            connect(workers.get(0).pushServers());
            restTicks = RETRY_TICKS;
        }
    }

    List<String> brokers() {
        return List.copyOf(links.keySet());
    }

    /** The brokers that have pushed nothing since the last call, if any other has. Under a filter that means nothing. */
    List<String> takeSilent() {
        if (filter != null) {
            return List.of();
        }
        List<String> silent = new ArrayList<>();
        for (Link link : links.values()) {
            if (!link.pushed.getAndSet(false)) {
                silent.add(link.address);
            }
        }
        return silent.size() < links.size() ? silent : List.of();
    }

    void close() {
        disconnect();
        ahead.close();
    }

    /** A server that is gone, is no broker or has enough readers ends its session, and is asked again. Very many take turns at that. */
    private void connect(List<String> servers) {
        int turns = 1 + servers.size() / MOST_ASKED_AGAIN;
        round++;
        for (int i = 0; i < servers.size(); i++) {
            if (!links.containsKey(servers.get(i)) || Math.floorMod(round + i, turns) == 0) {
                Link link = links.computeIfAbsent(servers.get(i), Link::new);
                link.loop.execute(link::open);
            }
        }
    }

    private void disconnect() {
        for (Link link : links.values()) {
            link.worker.pushLinks().decrementAndGet();
            link.loop.execute(link::close);
        }
        links.clear();
    }

    /** One broker's pushes. Its methods run on its worker's loop. */
    private final class Link {
        private final String address;
        private final ReadContext worker;
        private final Loop loop;
        private final AtomicBoolean pushed = new AtomicBoolean();
        private @Nullable Session session;

        Link(String address) {
            this.address = address;
            this.worker = Collections.min(
                    workers, Comparator.comparingInt(each -> each.pushLinks().get()));
            this.loop = worker.loop();
            worker.pushLinks().incrementAndGet();
        }

        void open() {
            if (session == null || !session.isOpen()) {
                int lane = worker.pushLane() + (filter == null ? FetchMessages.WHOLE_PUSH_LANES : 0);
                Endpoint endpoint = new Endpoint(address, Service.FETCH, lane);
                session = Session.connect(loop, endpoint, new Routes().onFrame(FrameType.APPEND, this::onPushed));
                session.tell(filter == null ? new FetchMessages.Push() : new FetchMessages.PushSelected(filter));
            }
        }

        void close() {
            if (session != null) {
                session.close();
            }
        }

        private void onPushed(Session from, ByteBuf frame) {
            MalformedException.require(frame.readableBytes() > FetchMessages.PUSHED_HEADER_BYTES, "truncated push");
            long segment = frame.readLong();
            int offset = frame.readInt();
            // Within a node the header is a buffer of its own, and each view of the two together would be a copy.
            List<ByteBuf> parts = frame instanceof CompositeByteBuf both
                    ? both.decompose(frame.readerIndex(), frame.readableBytes())
                    : List.of();
            take(segment, offset, parts.size() == 1 ? parts.get(0) : frame);
        }

        private void take(long segment, int offset, ByteBuf body) {
            int span = filter == null
                    ? worker.checksums.intactPrefix(body, segment, offset)
                    : worker.selections.check(body, segment, offset) + 1 - offset;
            MalformedException.require(
                    filter == null ? span == body.readableBytes() : span > 0 && offset >= 0, "a damaged push");
            pushed.lazySet(true);
            ahead.put(segment, offset, span, ReadChunk.keep(body));
        }
    }
}
