package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.weft.client.PlannedRecovery;
import io.weft.core.store.StoredCopies;
import io.weft.protocol.admin.RecoveryMessages.Fate;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.batch.Topics;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** Finds and loses chosen segments of a cluster that uses the archive, and recovers it. */
public final class DamagedArchive {
    private static final Pattern COMPRESSED = Pattern.compile("(?s)^.{0,200}\\x28\\xb5\\x2f\\xfd");
    private static final Pattern ZSTD_BATCH = Pattern.compile("(?s)\\x01\\x00{3}.{8}\\x01\\x02\\x00[\\x01\\x02]");
    private static final Pattern NAMING_A_FILE = Pattern.compile("(?s)^(?!.*WEFTNAME).*[0-9a-f]{24}/[0-9a-f]{12}-");
    private static final Pattern NAMING_A_LABEL = Pattern.compile("[0-9a-f]{24}/[0-9a-f]{12}-\\d+\\.");

    private final KeptLog log;
    private final Site site;

    public DamagedArchive(KeptLog log) {
        this.log = log;
        this.site = new Site(log.cluster);
    }

    /** Nodes 1 to 3 vote, and the others are brokers. */
    public static SimCluster clusterWithOwnVoters(long seed) {
        return LossRecoveryTest.cluster((int) seed);
    }

    /** Publishes to a kept topic and trims the log. Returns the segments of the files that this has made. */
    public List<Long> archive(String topic, int keys) throws IOException {
        List<Long> before = files();
        log.publish(topic, keys);
        log.trimAll();
        log.world.run(ofSeconds(5));
        return files().stream().filter(segment -> !before.contains(segment)).toList();
    }

    /** The segments in which files begin. */
    public List<Long> files() throws IOException {
        return segmentsWith(COMPRESSED);
    }

    /** The segments of the log that have a batch in zstd, of one topic or two. They may pass for {@link #files} too. */
    public List<Long> compressedBatches() throws IOException {
        return segmentsWith(ZSTD_BATCH);
    }

    public List<Long> pages() throws IOException {
        return segmentsWith(NAMING_A_FILE);
    }

    /** The pages that list files. The others list pages, whose names have no label. */
    List<Long> leaves() throws IOException {
        return pages().stream().filter(segmentsWith(NAMING_A_LABEL)::contains).toList();
    }

    /** The segments of the log that have a message. */
    public List<Long> batchesOf(KeptLog.Sent message) throws IOException {
        List<Long> files = files();
        return segmentsWith(Pattern.compile(message.value(), Pattern.LITERAL)).stream()
                .filter(segment -> !files.contains(segment))
                .toList();
    }

    public void lose(List<Long> segments) throws IOException {
        restartWithout(segments);
        log.cluster.awaitStatus(
                "the loss is known", report -> report.waitingFor().contains("recover"));
        log.world.run(ofSeconds(5));
    }

    public void restartWithout(List<Long> segments) throws IOException {
        site.killAll();
        for (int node : log.cluster.ids()) {
            StoredCopies.lose(site.disk(node), segments);
        }
        log.cluster.ids().forEach(log.cluster::start);
    }

    PlannedRecovery plan() {
        return log.cluster.await(site.client().admin().planRecovery(work -> {}));
    }

    public PlannedRecovery recover() {
        PlannedRecovery recovery = plan();
        for (int plans = 1; !accepts(recovery); plans++) {
            assertThat(plans).as("plans that the cluster has changed under").isLessThan(3);
            recovery = plan();
        }
        log.cluster.awaitHealthy();
        log.world.run(ofSeconds(20));
        log.reconnect();
        return recovery;
    }

    /** Only a plan that is out of date may fail. */
    private boolean accepts(PlannedRecovery recovery) {
        Optional<Throwable> refusal =
                log.cluster.await(recovery.accept().handle((done, thrown) -> Optional.ofNullable(thrown)));
        refusal.ifPresent(thrown -> assertThat(thrown).hasMessageContaining("has changed since the plan was made"));
        return refusal.isEmpty();
    }

    /** Whether a plan says that a reader of a message's topic will not get it. */
    public static boolean givesUp(PlannedRecovery recovery, KeptLog.Sent message) {
        long position = message.position();
        boolean isGoneFromLog = names(recovery, "", position, Fate.LOST)
                || recovery.plan().lostPositions().stream()
                        .anyMatch(new PositionRange(position, position + 1)::overlaps);
        return names(recovery, message.topic(), position, Fate.LOST)
                || (isGoneFromLog && !names(recovery, message.topic(), position, Fate.KEPT));
    }

    public static boolean names(PlannedRecovery recovery, String topic, long position, Fate fate) {
        return requireNonNull(recovery.archive()).ranges().stream()
                .anyMatch(range -> range.topic().equals(topic)
                        && range.fate() == fate
                        && range.first() <= position
                        && position < range.end());
    }

    /** The segments in which a topic's id stands, as it does in the index's samples. */
    public List<Long> segmentsOf(String topic) throws IOException {
        String id = Unpooled.copyLong(Topics.id(topic)).toString(StandardCharsets.ISO_8859_1);
        return segmentsWith(Pattern.compile(id, Pattern.LITERAL));
    }

    /** Of every kind. */
    public List<Long> segments() throws IOException {
        return segmentsWith(Pattern.compile("(?s)."));
    }

    private List<Long> segmentsWith(Pattern bytes) throws IOException {
        SortedSet<Long> found = new TreeSet<>();
        for (int node : log.cluster.ids()) {
            StoredCopies.on(site.disk(node)).forEach((segment, copy) -> {
                if (bytes.matcher(copy.toString(StandardCharsets.ISO_8859_1)).find()) {
                    found.add(segment);
                }
            });
        }
        return List.copyOf(found);
    }
}
