package io.weft.node;

import io.weft.core.broker.BrokerSettings;
import io.weft.core.consensus.RaftConsensus;
import io.weft.core.epochlog.IndexSettings;
import io.weft.core.host.Setting;
import io.weft.core.settings.SharedSetting;
import io.weft.core.shard.ShardSettings;
import io.weft.core.topicindex.Indexers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Every setting, for people to read. */
public final class SettingsTable {
    /** Their defaults differ from machine to machine. */
    private static final Set<String> BY_CORES = Set.of("kafka.threads", "lanes", "relay.threads");

    /** Tests and experiments shrink these, to reach in seconds what takes a real cluster days. */
    private static final Set<Setting<?>> FOR_TESTS = Set.of(
            BrokerSettings.PARKED_SLOTS,
            BrokerSettings.RING_BYTES,
            BrokerSettings.RING_SLOTS,
            IndexSettings.PAGE_SPANS,
            Indexers.SAMPLE_MESSAGES,
            RaftConsensus.SNAPSHOT_ENTRIES,
            ShardSettings.HOLD_TIME,
            ShardSettings.INLINE_BYTES,
            ShardSettings.MAX_HOLDS);

    /** Whom a setting concerns. */
    public enum Section {
        CLUSTER("The cluster's keys"),
        NODE("A node's keys"),
        TESTS("Keys for tests");

        private final String title;

        Section(String title) {
            this.title = title;
        }

        public String title() {
            return title;
        }

        /** In order of their keys. */
        public List<Setting<?>> settings() {
            return Configuration.ALL.stream()
                    .filter(setting -> of(setting) == this)
                    .sorted(Comparator.comparing(Setting::key))
                    .toList();
        }

        private static Section of(Setting<?> setting) {
            return SharedSetting.find(setting.key()).isPresent() ? CLUSTER : FOR_TESTS.contains(setting) ? TESTS : NODE;
        }
    }

    private SettingsTable() {}

    /** The lines of the manual's tables, with their headings. */
    public static List<String> markdownLines() {
        List<String> lines = new ArrayList<>();
        for (Section section : Section.values()) {
            lines.addAll(List.of("", "### " + section.title, "", "| Key | Default | Meaning |", "| --- | --- | --- |"));
            section.settings()
                    .forEach(setting -> lines.add("| `%s` | %s | %s |"
                            .formatted(
                                    setting.key(),
                                    BY_CORES.contains(setting.key()) ? "by cores" : setting.defaultText(),
                                    setting.description())));
        }
        return lines;
    }
}
