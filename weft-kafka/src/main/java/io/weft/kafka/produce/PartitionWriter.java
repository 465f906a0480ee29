package io.weft.kafka.produce;

import io.weft.client.Internals;
import io.weft.kafka.common.Budget;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.Listeners;
import io.weft.protocol.memory.LruMap;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.PartitionNames;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Publishes all that this listener is sent for one partition without a producer id. Nothing in such a batch tells whether
 * its sender has given up on it and gone on elsewhere. So this class keeps these true:
 *
 * <ul>
 *   <li>All listeners write the partition under one name. Opening it fences what any other has in flight or sends later.
 *   <li>A batch is published only if its connection is younger than the last write by another listener, or than one whose
 *       outcome was unknown here. A client that is refused for that sends it again on a new connection, if it still means to.
 *       With acks=0 the batch itself must be younger.
 *   <li>Nor is one published that {@link LateRequestFilter} shows to have been held up on its way here.
 * </ul>
 *
 * <p>Only the partition's leader opens the name, so listeners do not take turns at it. Safety does not rest on that.
 * Clients that may have a {@linkplain io.weft.kafka.common.Quirks#home home} have a name for each client id, which the home opens too.
 * Any listener opens it for kafkajs, which might not send again what was refused.
 */
final class PartitionWriter extends AppendQueue {
    private static final int CLOSED_BYTES = 112;

    private final Key partition;
    private final Listeners listeners;
    private final LateRequestFilter lateRequests;
    /** For the writers that were closed, {@link #foreignEnd} by their partition and {@link #ownEnd}. */
    private final LruMap<Long, Long> closed;

    private List<Node> listenersAtOpen = List.of();
    /** The position after the last write that this writer cannot account for. */
    private long foreignEnd;

    /**
     * @param clientId null for the writer that all clients without a home share
     * @param ofKafkaJs whether it is kafkajs's. Others with that client id may write at the leader meanwhile, so they have another
     */
    record Key(String topic, int partition, @Nullable String clientId, boolean ofKafkaJs) {
        String name() {
            String kind = ofKafkaJs ? "@" : "@@";
            String clients = clientId == null ? "" : kind + Integer.toHexString(clientId.hashCode()) + "/";
            return PartitionNames.of(OpenPublisher.RESERVED + "kafka/" + clients, topic, partition);
        }
    }

    PartitionWriter(Producer.Context context, Key partition, LruMap<Long, Long> closed, Budget forNewcomers) {
        super(context);
        this.lateRequests = new LateRequestFilter(forNewcomers);
        this.closed = closed;
        this.partition = partition;
        this.listeners = context.listeners();
    }

    /** It is idle. A later writer of the partition will know its last write. */
    @Override
    void close() {
        dropPublisher();
        lateRequests.close();
        closed.makeRoom(CLOSED_BYTES);
        if (ownEnd > 0) {
            closed.put(key(ownEnd), foreignEnd, CLOSED_BYTES);
        }
    }

    @Override
    boolean decide(Append append) {
        if (append.origin.closed || (append.origin.abandoned && append.isAwaited)) {
            queue.remove().fail(Errors.REQUEST_TIMED_OUT, "the connection has closed");
            return true;
        } else if (publisher != null && inFlight == 0 && listeners.all() != listenersAtOpen && leads(append)) {
            // Another listener may have led meanwhile. Finding that by a failed publish would lose a batch with acks=0.
            dropPublisher();
        }
        if (publisher == null) {
            if (inFlight == 0) {
                open(append);
            }
            return false;
        } else if (append.follows < foreignEnd) {
            refuseAsLate();
            return true;
        } else if (append.isAwaited && !lateRequests.admit(append, () -> firstDigest(append))) {
            append.origin.closed = true;
            refuseAsLate();
            return true;
        }
        return publishOldest(publisher);
    }

    /** A batch that cannot be read is refused for that when it is unpacked. */
    private long firstDigest(Append append) {
        try {
            return context.unpacker().digest(append, 1);
        } catch (KafkaException e) {
            return context.loop().random().nextLong();
        }
    }

    @Override
    Errors ifFenced() {
        return Errors.NOT_LEADER_OR_FOLLOWER;
    }

    private long key(long end) {
        return end ^ (long) partition.hashCode() << Integer.SIZE;
    }

    private boolean leads(Append append) {
        return append.goesAnywhere
                || listeners.leads(
                        append.topic, append.partition, context.topics().spacedPartitions(append.topic))
                || (partition.clientId() != null && listeners.isHome());
    }

    private void open(Append append) {
        if (!leads(append)) {
            if (partition.clientId() != null) {
                // It may know this listener as a former stand-in, and keep the connection though that id has moved.
                queue.forEach(refused -> refused.origin.retire.run());
            }
            failQueue(Errors.NOT_LEADER_OR_FOLLOWER, "another listener leads the partition");
            return;
        }
        waiting = true;
        listenersAtOpen = listeners.all();
        Internals.forUser(builder(partition.name()), append.origin.user)
                .term(1)
                .keepOutcomes(1)
                .openAsync()
                .thenCompose(opened -> {
                    publisher = opened;
                    return lastWriteEnd(opened);
                })
                .whenComplete((end, thrown) -> {
                    waiting = false;
                    if (thrown == null) {
                        Long earlier = closed.get(key(end));
                        if (earlier != null) {
                            closed.remove(key(end));
                            ownEnd = end;
                            foreignEnd = Math.max(foreignEnd, earlier);
                        }
                        foreignEnd = end == ownEnd ? foreignEnd : Math.max(foreignEnd, end);
                        pump();
                    } else {
                        giveUp(passing(thrown), Futures.cause(thrown).getMessage());
                    }
                });
    }
}
