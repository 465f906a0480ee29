package io.weft.testing.formats;

import io.weft.client.GroupInfo;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.ConsumerView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** What each kind of reader gets from a cluster, as one line for each fact. Pinned data holds such lines, so their form is fixed. */
final class ClusterContents {
    static final String KAFKA = "kafka ";

    private final SimCluster cluster;
    private final Weft weft;
    private final boolean acceptsStale;
    private final List<String> lines = new ArrayList<>();

    private ClusterContents(SimCluster cluster, boolean acceptsStale) {
        this.acceptsStale = acceptsStale;
        this.cluster = cluster;
        this.weft = cluster.client("reader-" + cluster.world().nowNs());
    }

    static List<String> of(SimCluster cluster, byte[] key, List<String> groups, boolean hadForcedTrim) {
        ClusterContents contents = new ClusterContents(cluster, hadForcedTrim);
        contents.read("log", contents.weft.reader());
        contents.readTopics(key);
        groups.forEach(contents::describe);
        return contents.lines;
    }

    private void readTopics(byte[] key) {
        ConsumerView kafka = new ConsumerView(cluster, 1);
        for (String topic : cluster.await(weft.topicsAsync())) {
            int partitions =
                    cluster.await(weft.admin().topics().describe(topic)).partitions();
            lines.add("partitions " + topic + " " + partitions);
            read("topic " + topic, weft.reader().topics(topic));
            read("key " + topic, weft.reader().topics(topic).key(key));
            for (int index = 0; index < partitions; index++) {
                TopicPartition partition = new TopicPartition(topic, index);
                lines.add(KAFKA + partition + " end " + kafka.endOffset(partition));
                kafka.positions(partition)
                        .forEach((offset, position) -> lines.add(KAFKA + partition + " " + offset + " " + position));
            }
        }
    }

    private void read(String path, ReaderBuilder builder) {
        Reader reader = cluster.await(builder.fromStart().untilEnd().openAsync());
        for (int polls = 0; !reader.isFinished(); polls++) {
            if (polls == 10_000) {
                throw new AssertionError(path + " is stuck at " + reader.position());
            }
            cluster.world().run(Duration.ofMillis(5));
            poll(reader)
                    .forEach(message ->
                            lines.add("%s %d %x".formatted(path, message.position(), Arrays.deepHashCode(new Object[] {
                                message.topic(), message.key(), message.value()
                            }))));
        }
        reader.closeAsync();
    }

    /** Earlier releases did not tell of the older values that a forced trim leaves. */
    private List<Message> poll(Reader reader) {
        try {
            return reader.poll(Duration.ZERO);
        } catch (TrimmedException loss) {
            if (!acceptsStale || !String.valueOf(loss.getMessage()).contains("may show older values")) {
                throw loss;
            }
            reader.seek(loss.start());
            return List.of();
        }
    }

    private void describe(String group) {
        GroupInfo info = cluster.await(weft.groups().describeAsync(group));
        lines.add("group " + group + " " + info.position().orElse(-1));
        new TreeMap<>(info.offsets())
                .forEach((name, offset) -> lines.add("offset " + group + " " + name + " " + offset.offset()));
    }
}
