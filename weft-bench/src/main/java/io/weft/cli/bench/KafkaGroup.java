package io.weft.cli.bench;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** The members of one consumer group while they join, each on its own thread. No rebalance falls into the run. */
final class KafkaGroup {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final String name;
    private final AtomicIntegerArray partitionsByMember;

    KafkaGroup(String name, int members) {
        this.name = name;
        partitionsByMember = new AtomicIntegerArray(members);
    }

    String name() {
        return name;
    }

    /** Returns once every member has its partitions, which stand at their commits, or else at these starts. */
    void join(int member, KafkaConsumer<?, ?> consumer, Map<TopicPartition, Long> starts) {
        boolean[] joining = {true};
        consumer.subscribe(List.of(starts.keySet().iterator().next().topic()), new ConsumerRebalanceListener() {
            @Override
            public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
                partitionsByMember.addAndGet(member, -revoked.size());
            }

            @Override
            public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
                var commits = consumer.committed(Set.copyOf(assigned));
                assigned.stream()
                        .filter(partition -> commits.get(partition) == null)
                        .forEach(partition -> consumer.seek(partition, starts.getOrDefault(partition, 0L)));
                consumer.pause(joining[0] ? assigned : List.of());
                partitionsByMember.addAndGet(member, assigned.size());
            }
        });
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (!isSettled(starts.size())) {
            if (System.nanoTime() > deadlineNs) {
                throw new IllegalStateException("a group's members had not divided the partitions after a minute");
            }
            consumer.poll(Duration.ofMillis(50));
        }
        joining[0] = false;
        consumer.resume(consumer.assignment());
    }

    private boolean isSettled(int partitions) {
        var counts = IntStream.range(0, partitionsByMember.length())
                .map(partitionsByMember::get)
                .summaryStatistics();
        return counts.getMin() > 0 && counts.getSum() == partitions;
    }
}
