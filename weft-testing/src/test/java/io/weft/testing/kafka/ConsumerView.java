package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimFetching.Fetched;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** What a Kafka consumer finds in the partitions of a simulated cluster. */
public final class ConsumerView {
    private static final int MAX_FETCHES = 30;

    private final SimCluster cluster;
    private final SimFetching.Connection consumer;

    public ConsumerView(SimCluster cluster, int node) {
        this.cluster = cluster;
        this.consumer = new SimFetching(cluster, node).expectGaps().connect();
    }

    public long endOffset(TopicPartition partition) {
        return offsetAt(partition, ListOffsetsRequest.LATEST_TIMESTAMP);
    }

    /** The position of each record from the earliest on, by its offset. */
    public SortedMap<Long, Long> positions(TopicPartition partition) {
        SortedMap<Long, Long> positions = new TreeMap<>();
        long next = offsetAt(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP);
        long end = endOffset(partition);
        for (int fetches = 0; next < end && fetches < MAX_FETCHES; fetches++) {
            Fetched fetched = cluster.await(consumer.fetch(Map.of(partition, next), 1 << 20, 100))
                    .get(0);
            fetched.records().forEach(seen -> positions.put(seen.offset(), seen.position()));
            next = fetched.next();
        }
        return positions;
    }

    private long offsetAt(TopicPartition partition, long timestamp) {
        var answer = cluster.await(consumer.list(partition, timestamp));
        assertThat(Errors.forCode(answer.errorCode())).as("%s", partition).isEqualTo(Errors.NONE);
        return answer.offset();
    }
}
