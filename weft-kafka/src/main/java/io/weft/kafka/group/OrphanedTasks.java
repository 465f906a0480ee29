package io.weft.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Gateway;
import io.weft.client.Weft;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.ProducerMessages.ListProducers;
import io.weft.protocol.transaction.ProducerMessages.ListedProducer;
import io.weft.protocol.transaction.ProducerMessages.Phase;
import io.weft.protocol.wire.Request;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;

/**
 * Finds the tasks of a Streams application whose state a thread that is no longer a member may still change, by a transaction that is open.
 *
 * <p>On Kafka the task's next owner waits for that as it restores, since the changelog's end lies beyond the transaction's records. Here it
 * does not, and the question for the end cannot wait: the group's leader asks it too, while no member commits. So the assignment waits.
 */
final class OrphanedTasks {
    /** The name under which Streams' members join. */
    static final String PROTOCOL = "stream";

    private static final Pattern THREAD = Pattern.compile(".*-StreamThread-(\\d+)-consumer");
    private static final Pattern PROCESS_AND_THREAD = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}-\\d+");

    /** From this version of a subscription's data on, a second number comes before the process's id. */
    private static final int FIRST_WITH_LATEST_VERSION = 3;

    private final Weft weft;

    /** With it begin the application's transactional ids and changelogs. */
    private final String prefix;

    OrphanedTasks(Weft weft, String group) {
        this.weft = weft;
        this.prefix = group + "-";
    }

    /**
     * The numbers of those tasks' partitions, each after a slash, as the names of partitions end.
     *
     * @param newcomers the users of the members that have no task yet, by their ids. What their threads left open in an earlier run is
     *     aborted. They would do that themselves, but only after the assignment that waits for it
     */
    CompletableFuture<Set<String>> find(GroupRoster roster, Map<String, Long> newcomers) {
        Map<String, Long> restarted = new HashMap<>();
        roster.seats().stream()
                .filter(seat -> newcomers.containsKey(seat.id()))
                .forEach(seat -> processAndThread(seat)
                        .forEach(thread -> restarted.put(prefix + thread, newcomers.get(seat.id()))));
        Set<String> members =
                roster.seats().stream().flatMap(OrphanedTasks::processAndThread).collect(Collectors.toSet());
        return find(0, members, restarted, new HashSet<>())
                .exceptionallyCompose(
                        thrown -> String.valueOf(thrown.getMessage()).contains(Request.TOO_NEW.message())
                                ? completedFuture(Set.of()) // The cluster has no transactions yet.
                                : CompletableFuture.failedFuture(thrown));
    }

    static String numberOf(String partition) {
        return partition.substring(partition.lastIndexOf('/'));
    }

    private CompletableFuture<Set<String>> find(
            int bucket, Set<String> members, Map<String, Long> restarted, Set<String> found) {
        if (bucket >= Buckets.COUNT) {
            return completedFuture(found);
        }
        return Gateway.ask(weft, new ListProducers(bucket, "", true, prefix)).thenCompose(page -> {
            page.producers().stream()
                    .filter(producer -> isOrphan(producer, members))
                    .flatMap(producer -> producer.streams().stream())
                    .filter(stream -> stream.staged() > 0
                            && stream.partition().startsWith(prefix)
                            && stream.partition().contains("-changelog/"))
                    .forEach(stream -> found.add(numberOf(stream.partition())));
            CompletableFuture<?>[] aborts = page.producers().stream()
                    .filter(producer -> producer.phase() == Phase.OPEN)
                    .map(ListedProducer::claim)
                    .filter(claim -> Objects.equals(restarted.get(claim.name()), claim.principal()))
                    .map(claim -> weft.admin().transactions().abort(claim.name(), AbortCause.REOPENED))
                    .toArray(CompletableFuture<?>[]::new);
            return CompletableFuture.allOf(aborts)
                    .thenCompose(done -> find(page.endBucket(), members, restarted, found));
        });
    }

    private boolean isOrphan(ListedProducer producer, Set<String> members) {
        String name = producer.claim().name();
        String thread = name.startsWith(prefix) ? name.substring(prefix.length()) : "";
        return producer.phase() == Phase.OPEN
                && PROCESS_AND_THREAD.matcher(thread).matches()
                && !members.contains(thread);
    }

    /** How a member's transactional id ends. One whose subscription is not Streams' has none. */
    private static Stream<String> processAndThread(GroupRoster.Seat seat) {
        Matcher thread = THREAD.matcher(seat.terms().clientId());
        try {
            ByteBuffer data = ConsumerProtocol.deserializeSubscription(
                            ByteBuffer.wrap(seat.terms().protocols().get(0).metadata()))
                    .userData();
            if (data.getInt() >= FIRST_WITH_LATEST_VERSION) {
                data.getInt();
            }
            return thread.matches()
                    ? Stream.of(new UUID(data.getLong(), data.getLong()) + "-" + thread.group(1))
                    : Stream.of();
        } catch (RuntimeException e) {
            return Stream.of();
        }
    }
}
