package io.weft.testing.sim;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The links between machines. As with TCP, one connection keeps its order and waits out a partition, while frames on
 * different connections overtake each other, and a broken connection drops what was under way.
 */
public final class SimNetwork {
    private static final long NS_PER_BYTE = 1;

    private final SimWorld world;
    private final Set<Link> cut = new HashSet<>();
    private final Set<Link> undialable = new HashSet<>();
    private final Map<SimMachine, Long> extraDelaysNs = new HashMap<>();
    private final Map<SimMachine, Integer> lossPercents = new HashMap<>();
    private final Map<SimMachine, Cap> caps = new HashMap<>();
    private final Map<SimMachine, List<SharedLink>> sharedLinks = new HashMap<>();
    private List<Runnable> stalled = new ArrayList<>();
    private Function<Frame, Verdict> interceptor = frame -> Verdict.DELIVER;
    private long delayNs = 100_000;
    private boolean malformedExpected;

    SimNetwork(SimWorld world) {
        this.world = world;
    }

    /** Sets the usual one-way delay. */
    public void setDelay(Duration delay) {
        delayNs = delay.toNanos();
    }

    /** Adds a delay to all that a machine sends and gets. */
    public void slow(SimMachine machine, Duration extra) {
        extraDelaysNs.put(machine, extra.toNanos());
    }

    /** Loses some of the frames that a machine sends and gets. As with TCP they come late, and hold up their connection. */
    public void lose(SimMachine machine, int percent) {
        lossPercents.put(machine, percent);
    }

    /** Limits what a machine sends, and what it gets. All its connections share one queue each way. */
    public void cap(SimMachine machine, long bytesPerS) {
        caps.put(machine, new Cap(bytesPerS));
    }

    /**
     * Gives a machine a thin link, each way, which its connections share evenly as TCP's do. Frames arrive bit by bit, and a
     * connection that is not read stops using the link once its socket is full. It outlasts {@link #heal}.
     */
    public void shape(SimMachine machine, long bytesPerS) {
        sharedLinks
                .computeIfAbsent(
                        machine, unused -> List.of(new SharedLink(world, bytesPerS), new SharedLink(world, bytesPerS)))
                .forEach(link -> link.setRate(bytesPerS));
    }

    /**
     * As {@link #shape}, for a virtual machine whose host spends processor time on its packets. Both directions share one rate, and each
     * packet counts as so many bytes more.
     */
    public void shapeTogether(SimMachine machine, long bytesPerS, int packetBytes) {
        sharedLinks
                .computeIfAbsent(machine, unused -> Collections.nCopies(2, new SharedLink(world, bytesPerS)))
                .get(0)
                .setPacketCost(packetBytes);
        shape(machine, bytesPerS);
    }

    @Nullable
    SharedLink sharedLink(SimMachine machine, boolean outward) {
        List<SharedLink> both = sharedLinks.get(machine);
        return both == null ? null : both.get(outward ? 0 : 1);
    }

    boolean isShaped(SimMachine from, SimMachine to) {
        return from != to && (sharedLinks.containsKey(from) || sharedLinks.containsKey(to));
    }

    /** Stops what one machine sends to another, and not the other way. */
    public void cut(SimMachine from, SimMachine to) {
        cut.add(new Link(from, to));
    }

    /** Drops one machine's attempts to connect to another. The connections that they have go on. */
    public void dropDials(SimMachine from, SimMachine to) {
        undialable.add(new Link(from, to));
    }

    /** Cuts two groups off from each other, both ways. */
    public void partition(Collection<SimMachine> left, Collection<SimMachine> right) {
        for (SimMachine one : left) {
            for (SimMachine other : right) {
                cut(one, other);
                cut(other, one);
            }
        }
    }

    /** Ends the cuts between two groups. */
    public void join(Collection<SimMachine> left, Collection<SimMachine> right) {
        for (SimMachine one : left) {
            for (SimMachine other : right) {
                cut.remove(new Link(one, other));
                cut.remove(new Link(other, one));
            }
        }
        changed();
    }

    /** Ends all cuts and slowness. */
    public void heal() {
        cut.clear();
        undialable.clear();
        extraDelaysNs.clear();
        lossPercents.clear();
        caps.clear();
        changed();
    }

    /** Lets a test see each frame as it is sent, and decide its fate. */
    public void intercept(Function<Frame, Verdict> newInterceptor) {
        interceptor = newInterceptor;
    }

    /** A malformed frame is a bug in its sender and fails the test, unless this was called. */
    public void expectMalformedFrames() {
        malformedExpected = true;
    }

    boolean isMalformedExpected() {
        return malformedExpected;
    }

    Verdict judge(Frame frame) {
        return interceptor.apply(frame);
    }

    long delayNs(SimMachine from, SimMachine to, int bytes) {
        if (from == to) {
            return 0;
        }
        long extraNs = extraDelaysNs.getOrDefault(from, 0L) + extraDelaysNs.getOrDefault(to, 0L);
        return world.vary(delayNs) + extraNs + bytes * NS_PER_BYTE;
    }

    /** Puts a frame in the queues of capped links, and returns how long it waits there. */
    long enqueue(SimMachine from, SimMachine to, int bytes) {
        long nowNs = world.localNs();
        Cap sender = from == to ? null : caps.get(from);
        Cap receiver = from == to ? null : caps.get(to);
        long sentNs = sender == null ? nowNs : sender.pass(Cap.OUT, nowNs, bytes);
        return (receiver == null ? sentNs : receiver.pass(Cap.IN, nowNs, bytes) - nowNs + sentNs) - nowNs;
    }

    boolean loses(SimMachine from, SimMachine to) {
        int percent = lossPercents.getOrDefault(from, 0) + lossPercents.getOrDefault(to, 0);
        return percent > 0 && from != to && world.random().nextInt(100) < percent;
    }

    boolean carries(SimMachine from, SimMachine to) {
        return from.isPowered() && to.isPowered() && (from == to || cut.isEmpty() || !cut.contains(new Link(from, to)));
    }

    boolean connects(SimMachine from, SimMachine to) {
        return carries(from, to) && carries(to, from) && (from == to || !undialable.contains(new Link(from, to)));
    }

    /** Tries again once a link may have come back. */
    void whenChanged(Runnable retry) {
        stalled.add(retry);
    }

    void changed() {
        List<Runnable> retries = stalled;
        stalled = new ArrayList<>();
        retries.forEach(retry -> world.at(world.nowNs() + world.vary(delayNs), retry));
    }

    /** A frame on its way. The body is a view that the interceptor may read. */
    public record Frame(SimMachine from, SimMachine to, Service service, FrameType type, ByteBuf body) {}

    /** What happens to a frame. A delay holds up the later frames of its connection too. */
    public record Verdict(int copies, Duration delay, boolean trickles) {
        public static final Verdict DELIVER = new Verdict(1, Duration.ZERO, false);
        public static final Verdict DROP = new Verdict(0, Duration.ZERO, false);
        public static final Verdict DUPLICATE = new Verdict(2, Duration.ZERO, false);

        public static Verdict delay(Duration delay) {
            return new Verdict(1, delay, false);
        }

        /** Its bytes arrive evenly over that time. */
        public static Verdict trickle(Duration time) {
            return new Verdict(1, time, true);
        }
    }

    private static final class Cap {
        static final int OUT = 0;
        static final int IN = 1;

        private final long bytesPerS;
        private final long[] freeAtNs = new long[2];

        Cap(long bytesPerS) {
            this.bytesPerS = bytesPerS;
        }

        long pass(int direction, long nowNs, int bytes) {
            freeAtNs[direction] = Math.max(nowNs, freeAtNs[direction]) + bytes * 1_000_000_000L / bytesPerS;
            return freeAtNs[direction];
        }
    }

    private record Link(SimMachine from, SimMachine to) {}
}
