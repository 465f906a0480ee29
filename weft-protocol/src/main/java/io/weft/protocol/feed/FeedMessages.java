package io.weft.protocol.feed;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What readers and feed servers say to each other, besides {@link Chunks}. Every broker and relay is a feed server. */
public final class FeedMessages {
    /**
     * How often a server speaks on a session whose pulls have credit. Each such pull hears a tenth as often.
     */
    public static final long HEARTBEAT_NS = 100_000_000;

    /** The most pulls that one session may have open. */
    public static final int MAX_PULLS = 8192;

    private FeedMessages() {}

    /**
     * Asks any node, through {@code FRONT}, where to read.
     *
     * @param reader of use only to nodes of release 0.3
     * @param rack the reader's, or empty
     * @param node the address of the node that the reader runs in, whose rack then counts, or empty
     */
    @Tag(0x18B3A8BA)
    public record PlanSelectedRead(
            int reader, @Added String rack, @Added String node) implements Request<ReadPlan> {}

    /**
     * Where one reader should read. It is advice for the sake of caches: any feed server serves any range.
     *
     * @param mayFetch whether the reader has the right to fetch whole batches from the brokers itself
     * @param relayed whether the ring is made of relays, which even a reader with no filter should then use
     * @param stripePositions how many positions a client of release 0.3 pulls from one server
     * @param ring the servers at which to subscribe
     * @param spares the servers to turn to when none in the ring answers
     * @param zone the brokers and relays of the reader's zone, or none
     */
    public record ReadPlan(
            boolean mayFetch,
            boolean relayed,
            int stripePositions,
            List<String> ring,
            List<String> spares,
            @Added List<String> zone) {}

    /**
     * Asks for the chunks that cover the positions from {@code from} up to {@code to}, which may lie in the future. The
     * server sends whole frames while the pull has credit left, and forgets the pull after the last one.
     *
     * @param pull names the pull within its session
     */
    @Tag(0xE5C477CF)
    public record OpenPull(int pull, long from, long to, Filter filter, int creditBytes) {}

    /**
     * Opens a pull.
     */
    @Tag(0x4C1B7E52)
    public record Subscribe(OpenPull pull) {}

    /**
     * Opens a pull only if the reader's rights on this connection have that {@linkplain
     * io.weft.protocol.net.Principal#readScope scope}.
     *
     * @param standing always true
     */
    @Tag(0x3F9C52D7)
    public record OpenScopedPull(OpenPull pull, boolean standing, long readScope) {}

    /**
     * Tells lane 0 of the last server of a ring what a reader wants. It counts until it is replaced or dropped, or the
     * session ends.
     *
     * @param reader names the reader within its session
     * @param maySubscribe whether it would, if it has the choice
     * @param server where it would subscribe
     * @param delayNs how far that server has held it back, or the greatest value if it keeps away from it
     * @param rack as in {@link PlanSelectedRead}
     * @param standing null unless it subscribes, and from release 6
     */
    @Tag(0x91D0A6C3)
    public record Interest(
            int reader,
            Filter filter,
            boolean maySubscribe,
            String server,
            long bytesPerS,
            long batchesPerS,
            @Added String rack,
            @Added long delayNs,
            @Added @Nullable Standing standing)
            implements Request<Advice> {}

    /**
     * How a subscriber has fared in the last half second.
     *
     * @param server where it is
     * @param neededBytesPerS what would keep it level with the log
     * @param behind whether it wanted more, and the log had more
     */
    @Sized
    public record Standing(String server, long gotBytesPerS, long neededBytesPerS, boolean behind, Hold hold) {
        /** One that is behind should get so many times what it needs. */
        public static final double CATCH_UP = 1.25;
    }

    /** What keeps a subscriber from catching up. */
    public enum Hold {
        NONE,

        /** Its frames queue on their way from the server. */
        LINK,

        /** The server does not have them in time. */
        SERVER
    }

    /**
     * @param shared always false, since it would send a filtered reader of release 0.3 to the cache of the whole log
     * @param server where to subscribe, or empty for the first in rank
     * @param alone no other reader wants the whole log, so it should go to whichever relay takes its block from the brokers
     * @param firm it should not leave that server for late echoes, since the others may have no room
     * @param crowded so many want the same from relays that even a late reader should subscribe
     */
    public record Advice(
            boolean shared,
            boolean subscribe,
            @Added String server,
            @Added boolean alone,
            @Added boolean firm,
            @Added boolean crowded) {}

    /** Changes the {@link Advice} of a reader that has sent a {@link Standing}, without waiting for its next report. */
    @Tag(0x6A3D18C5)
    public record Redirect(int reader, String server, boolean firm) {}

    /**
     * A crowded server puts these before some of its frames, while it runs on time. As long as they also come on time, a reader of
     * release 6 spares it most echoes.
     *
     * @param sentNs by the server's own clock, so only differences mean anything
     */
    @Tag(0x7C51E2A4)
    public record Pulse(long sentNs) {}

    @Tag(0x2E87F4B9)
    public record DropInterest(int reader) {}

    /** Returns the credit of frames that the reader has dealt with. See {@link Chunks#cost}. */
    @Tag(0x5D239B7B)
    public record MoreChunks(int pull, int creditBytes) {}

    @Tag(0xE7625FFF)
    public record CancelPull(int pull) {}

    /** Is answered at once by a feed server, or by an index server, which every node has, so that a reader can time the way there and back. A relay that is losing packets refuses it as unavailable. */
    @Tag(0x0020DE45)
    public record Echo() implements Request<Done> {}

    /** Ends a pull. After a passing failure, another server may do better. */
    @Tag(0xBB558302)
    public record PullFailed(int pull, Failure failure) {}
}
