package io.weft.testing.product;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.archive.ArchiveCover;
import io.weft.core.archive.ArchiveRegistry;
import io.weft.core.archive.FileEntry;
import io.weft.core.context.RackRule;
import io.weft.core.history.Rewinds;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.standby.CutWatch;
import io.weft.core.topic.TopicRegistry;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Partner;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.topic.Topic;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;

/** Checks the root's invariants on every voter after every command, and passes on each change when the first voter makes it. */
final class RootWatch {
    final CutWatch cuts = new CutWatch();

    private final Stage stage;
    private final RemovalCheck removals;
    private final Map<String, SortedMap<FileEntry.Key, FileEntry>> trees = new HashMap<>();
    private final Set<ArchiveCover.Gap> gaps = new HashSet<>();
    private final Set<PositionRange> forcedGaps = new HashSet<>();
    private long newestStart;
    private long commands;
    private SimCluster stray;

    RootWatch(Stage stage) {
        this.stage = stage;
        this.removals = new RemovalCheck(stage);
        watch(stage.cluster);
    }

    /** A cluster is held to the invariants while it orders, and to its primary's state while it follows. */
    void watch(SimCluster cluster) {
        cluster.onEachRoot(root -> {
            Consumer<List<RootPart>> check = new Voter(cluster, root.state())::check;
            root.inspect(check.andThen(cuts::watch));
        });
    }

    /** For an old primary, whose log is no longer the one that counts. */
    void ignoreUntilRewound(SimCluster old) {
        stray = old;
    }

    long commands() {
        return commands;
    }

    /** Call it when the cluster is whole. No topic here delays its compaction, so each floor soon hides from Weft's readers too. */
    void awaitFloors() {
        for (Topic topic : List.copyOf(stage.records.values())) {
            stage.world.runUntil(
                    "the floors of " + topic + " reach Weft's readers",
                    Duration.ofSeconds(60),
                    () -> stage.records.get(topic.name()).forReaders().highestFloor() >= topic.highestFloor());
        }
    }

    /** For a restore, which takes the root back. */
    void forget() {
        stage.records.clear();
        gaps.clear();
        forcedGaps.clear();
        newestStart = 0;
    }

    private static <P> P part(List<RootPart> parts, Class<P> type) {
        return parts.stream().filter(type::isInstance).map(type::cast).findAny().orElseThrow();
    }

    private final class Voter {
        private final SimCluster cluster;
        private final RootState root;
        private final ArchiveCover cover = new ArchiveCover(trees);
        private final Map<String, Topic> topics = new HashMap<>();
        private Map<String, Long> copiedEnds = Map.of();
        private long start;
        private long nextSegment = Long.MAX_VALUE;
        private long version;

        Voter(SimCluster cluster, RootState root) {
            this.cluster = cluster;
            this.root = root;
        }

        void check(List<RootPart> parts) {
            if (Partner.isReadOnly(root.view()) || (cluster == stray && Rewinds.in(root.view()) == 0)) {
                return;
            }
            commands++;
            checkRacks(root.view());
            checkStart(ArchiveBounds.logStart(root.view()));
            ArchiveRegistry archive = part(parts, ArchiveRegistry.class);
            for (Topic topic : part(parts, TopicRegistry.class).all()) {
                checkTopic(topic);
                checkReach(topic, ArchiveCover.cleanTo(archive, topic));
            }
            ArchiveCover.forcedGaps(archive).stream()
                    .filter(forcedGaps::add)
                    .forEach(gap -> removals.onForcedGap(gap.first(), gap.end()));
            cover.check(archive).stream().filter(gaps::add).forEach(removals::onGap);
            copiedEnds = ArchiveCover.copiedEnds(archive);
        }

        /** A command that registers a segment makes one change. A snapshot may bring older segments. */
        private void checkRacks(ClusterView view) {
            if (view.version() == version + 1 && RackRule.twoCount(view, root.faults() + 1)) {
                view.unclosedSegments().values().stream()
                        .filter(segment -> segment.id() >= nextSegment)
                        .forEach(segment -> assertThat(segment.replicas().stream()
                                        .map(replica -> view.members()
                                                .get(replica.node())
                                                .rack())
                                        .distinct())
                                .as("the racks of %s", segment)
                                .hasSizeGreaterThan(1));
            }
            nextSegment = view.nextSegment();
            version = view.version();
        }

        private void checkStart(long next) {
            assertThat(next).as("the log's start").isBetween(start, root.end());
            start = next;
            if (start > newestStart) {
                removals.onTrim(newestStart, start, root.end(), copiedEnds);
                newestStart = start;
            }
        }

        /** A floor hides from Weft's readers too, except where its topic is compacted, not yet clean, and still shown by another partition. */
        private void checkReach(Topic topic, long cleanTo) {
            Topic reached = topic.forReaders();
            long due = topic.settings().compact() ? Math.max(cleanTo, topic.lowestFloor()) : Long.MAX_VALUE;
            for (int partition = 0; reached != topic && partition < topic.partitions(); partition++) {
                assertThat(reached.floor(partition))
                        .as("floor %d for Weft's readers of %s, which is clean to %d", partition, topic, cleanTo)
                        .isBetween(Math.min(topic.floor(partition), due), topic.floor(partition));
            }
        }

        private void checkTopic(Topic topic) {
            Topic before = topics.put(topic.name(), topic);
            if (before != null && before.version() != topic.version()) {
                assertThat(topic.lowestFloor())
                        .as("the lowest floor of %s", topic)
                        .isBetween(before.lowestFloor(), root.end());
                for (int partition = 0; partition < before.partitions(); partition++) {
                    assertThat(topic.floor(partition))
                            .as("floor %d of %s", partition, topic)
                            .isBetween(before.floor(partition), root.end());
                    assertThat(topic.forReaders().floor(partition))
                            .as("floor %d for Weft's readers of %s", partition, topic)
                            .isGreaterThanOrEqualTo(before.forReaders().floor(partition));
                }
            }
            Topic newest = stage.records.get(topic.name());
            // A promoted cluster uses the versions again that its old primary gave after the last cut.
            if (newest == null || topic.version() > newest.version() || topic.floor() > newest.floor()) {
                stage.records.put(topic.name(), topic);
                stage.ledger.noteCompaction(
                        topic.name(), stage.world.nowNs(), topic.settings().compact());
                if (newest == null || !newest.settings().equals(topic.settings())) {
                    removals.onLeftToLog(topic.name(), start);
                }
                removals.onFloors(topic, root.end());
            }
        }
    }
}
