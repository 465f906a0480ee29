package io.weft.testing.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** Steady load from named publishers and groups, which notes all that was confirmed, to hold a recovered cluster to it. */
final class Ledger {
    static final int NAMES = 12;
    static final int GROUPS = 12;

    final Weft weft;
    final SortedMap<Long, String> acknowledged = new TreeMap<>();
    final long[] counts = new long[NAMES];
    final long[] commits = new long[GROUPS];
    private final SimCluster cluster;
    private final List<Publisher> publishers = new ArrayList<>();
    private final long[] sent = new long[NAMES];
    private final boolean[] committing = new boolean[GROUPS];
    private boolean running = true;

    Ledger(SimCluster cluster) {
        this.cluster = cluster;
        this.weft = cluster.client("load");
        for (int i = 0; i < NAMES; i++) {
            publishers.add(cluster.await(
                    weft.publisher().name(name(i)).acceptRepeats(true).openAsync()));
            sent[i] = publishers.get(i).orderedBefore();
        }
        for (int i = 0; i < GROUPS; i++) {
            cluster.await(weft.groups().resetAsync(group(i), 0));
        }
        step();
    }

    static String name(int number) {
        return "name-" + number;
    }

    static String group(int number) {
        return "group-" + number;
    }

    void stop() {
        running = false;
    }

    /** All that a reader gets up to a position. */
    static SortedMap<Long, String> read(SimCluster cluster, ReaderBuilder builder, long end) {
        Reader reader = cluster.await(builder.until(end).openAsync());
        SortedMap<Long, String> read = new TreeMap<>();
        for (int polls = 0; !reader.isFinished(); polls++) {
            assertThat(polls).as("the reader is stuck at " + reader.position()).isLessThan(3000);
            cluster.world().run(Duration.ofMillis(10));
            for (Message message : reader.poll(Duration.ZERO)) {
                assertThat(read.put(
                                message.position(), new String(Objects.requireNonNull(message.value()), UTF_8).strip()))
                        .isNull();
            }
        }
        reader.closeAsync();
        return read;
    }

    private void step() {
        if (!running) {
            return;
        }
        for (int burst = cluster.world().random().nextInt(6); burst > 0; burst--) {
            int name = cluster.world().random().nextInt(NAMES);
            if (publishers.get(name).hasRoom()) {
                String text = name(name) + "/" + sent[name]++;
                publishers
                        .get(name)
                        .publish("topic-" + name % 2, null, (text + " ".repeat(200)).getBytes(UTF_8))
                        .thenAccept(position -> {
                            acknowledged.put(position, text);
                            counts[name]++;
                        });
            }
        }
        int group = cluster.world().random().nextInt(4 * GROUPS);
        if (group < GROUPS && !committing[group] && !acknowledged.isEmpty()) {
            long position = acknowledged.lastKey();
            committing[group] = true;
            weft.groups().resetAsync(group(group), position).thenRun(() -> {
                commits[group] = position;
                committing[group] = false;
            });
        }
        cluster.world().after(Duration.ofMillis(8), this::step);
    }
}
