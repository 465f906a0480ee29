package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Other state that lives in the shards, bucket by bucket, as consumer groups do. It changes by records that travel in
 * slices, and so is checkpointed, fenced and moved along with the bucket's publishers.
 *
 * <p>One tenant serves all sequencer loops of a node, so it keeps everything in its states.
 *
 * @param <S> the state of one bucket
 */
public interface ShardState<S extends ShardState.State<S>> {
    /** An empty state. It is made when the bucket is first used. */
    S newState();

    /** The name of what a record changes, for a recovery's plan. It is empty if there is none. */
    String subjectOf(byte[] record);

    /** Adds the tenant's requests to the {@code SHARD} service of one sequencer loop. */
    void addRoutes(Routes routes, Lane<S> lane);

    /** One bucket's state. On its owner it runs ahead of what is committed, and is thrown away if the owner is deposed. */
    interface State<S extends State<S>> {
        /** Makes a change, on the owner and again in every replay. It uses no clock and no randomness. */
        void apply(byte[] record);

        /** Writes all that the records built, with a version. Keep it under 4 MiB. */
        void save(ByteBuf out);

        /** Fills an empty state from what {@link #save} wrote. */
        void load(ByteBuf in);

        /** About what it takes on the heap. It must be quick to say. */
        int memoryBytes();

        /** The part of that which counts for one user. */
        int memoryBytesOf(long user);

        /** What it holds, each with its position or {@code SetBack.OFFSETS}, for a recovery's plan. */
        Map<String, Long> positions();

        /**
         * For a recovery: this state knows of messages from a position on that have been forgotten. It goes back to there, and
         * drops and names what cannot.
         *
         * @param highestOffset for a topic, the highest offset that passes no later message
         */
        List<String> cutAt(long position, ToLongFunction<String> highestOffset);

        /** For the same recovery, before {@link #cutAt}: begins to undo what must not outlive forgotten messages. */
        Rewind rewind(Beginnings beginnings);

        /**
         * Runs about every 100 ms on the owner alone, for timeouts, except while the root does not confirm it. Soft state
         * starts afresh with each owner.
         */
        void onTick(Owned<S> bucket);
    }

    /** Unless it is needless, it hears its bucket's records in the log that is kept, in order, and is then finished. */
    interface Rewind {
        boolean isNeeded();

        void onRecord(byte[] record);

        void finish();
    }

    /** Where what a recovery keeps begins. */
    interface Beginnings {
        /** The log has no record of a bucket from below this position. */
        long recordedFrom();

        /** No message of these topics, or with none of the log, is kept below this position. */
        long firstPosition(List<String> topics);

        /** Where a partition's kept records begin. It has lost none from there on. */
        long firstPosition(String topic, int partition);

        /** No record of a topic has a lower offset. */
        long firstOffset(String topic);
    }

    /** The shards of one sequencer loop. */
    interface Lane<S extends State<S>> {
        Loop loop();

        /** Null if the bucket is not owned here, or cannot take work now. Fail the request as unavailable then. */
        @Nullable
        Owned<S> bucket(int bucket);

        /** The buckets that a shard has a state for, perhaps with an empty one among them, or null as above. */
        @Nullable
        List<Owned<S>> bucketsOf(int shard);

        /** Whether records can no longer be stored. Refuse those that can wait, so that there is room for the others. */
        boolean isShortOfSpace();

        /** The answer to any change while the cluster only serves readers, or null. Its buckets then take only questions. */
        default @Nullable Failure readOnlyRefusal() {
            return null;
        }
    }

    /** A bucket under its owner. Once the owner is deposed, records are dropped and replies fail as unavailable. */
    interface Owned<S extends State<S>> {
        Loop loop();

        S state();

        /** False until {@link #state} is first called. From then on the state is in every checkpoint. */
        boolean hasState();

        /** Whether the states of its shard can grow by so much, and keep within a percentage of their memory. Any user but 0 leaves a reserve of that. */
        boolean hasMemory(int bytes, int percent, long user);

        /** Puts a record of at most 1 MiB into the current slice, and applies it at once. */
        void record(byte[] record);

        /** Replies once all records so far, and a slice sealed after this call, have committed. Reads need this too. */
        <R> void reply(Reply<R> reply, R value);

        /** Asks the owner of any bucket. Exactly one callback follows, perhaps after this one's owner has been deposed. */
        <R> void ask(int bucket, Request<R> request, Consumer<R> onReply, Runnable onFailure);

        /** Refuses, after the same wait. */
        void refuse(Reply<?> reply, Failure failure);

        /** Replies once the root has confirmed that the shard is still the owner. It is for answers that tell of no change. */
        <R> void replyIfOwner(Reply<R> reply, R value);
    }
}
