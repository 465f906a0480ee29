package io.weft.protocol.admin;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Guarded;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Since;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** What an operator asks of any node's {@code FRONT} service. All need the admin right. */
public final class AdminMessages {
    private AdminMessages() {}

    /** Gives up every position below the given one. */
    @Tag(0x0027E842)
    public record Trim(long position, @Added boolean force) implements AdminChange<Trimmed> {
        public Trim(long position) {
            this(position, false);
        }
    }

    /** Lets every name whose count a recovery has lost open with the lowest that is possible. */
    @Tag(0x4E92D7A6)
    public record AcceptRepeats() implements AdminChange<Done> {
        @Override
        public int release() {
            return 5;
        }
    }

    /** The first position that is kept now. After a long step it is still short of the one asked for: ask again. */
    public record Trimmed(long start) {}

    /** Starts moving a node's shards, copies and vote to other nodes, or with {@code false} lets it take work again. */
    @Tag(0x03F389D8)
    public record Drain(int node, boolean draining) implements AdminChange<Done> {}

    /** Forgets a node that has been stopped and on which nothing depends any more. */
    @Tag(0x91AFE4A4)
    public record Remove(int node) implements AdminChange<Done> {}

    /** Starts splitting and merging shards until there are this many, of equal size. */
    @Tag(0xA49DC16B)
    public record Reshard(int shards) implements AdminChange<Done> {}

    /** Starts changing f, the number of nodes that may fail at once. */
    @Tag(0x2B7E94C6)
    @Since(6)
    public record ChangeFaults(int faults) implements AdminChange<Done> {
        @Override
        public int release() {
            return 6;
        }
    }

    /** Starts moving a shard to a node, where it stays for as long as that node is up and not draining. */
    @Tag(0xB672FE6D)
    public record MoveShard(int shard, int node) implements AdminChange<Done> {}

    /** Lets a cold start go on without the voters that it waits for. The revision stands for the running voters' present waits. */
    @Tag(0x6C1A7E05)
    public record RecoverAt(long revision) implements Request<Consented>, Guarded {}

    /** Says that these voters' processes have ended. The revision is as for {@link RecoverAt}. */
    @Tag(0x6C1A7E21)
    public record StartWithout(long revision, List<Integer> nodes) implements Request<Consented>, Guarded {}

    public record Consented(boolean made, long revision) implements Guarded.Answer {}
}
