package io.weft.core.settings;

import io.weft.core.broker.BrokerSettings;
import io.weft.core.context.ClusterSettings;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.segment.StoreSettings;
import io.weft.core.shard.ShardSettings;
import io.weft.core.view.Member;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A setting that belongs to the whole cluster, because what is deleted, kept or refused would otherwise depend on which
 * node leads, owns a shard or gets a request. For each of them, a larger value keeps or accepts more.
 *
 * @param usedBy the nodes whose files have a say in it
 * @param format the first in which every voter knows that
 */
public record SharedSetting(Setting<? extends Number> setting, Predicate<Member> usedBy, int format) {
    public static final List<SharedSetting> ALL = List.of(
            of(StoreSettings.RETENTION_TIME, Role.ROOT),
            of(StoreSettings.RETENTION_BYTES, Role.BROKER),
            of(StoreSettings.REPAIR_DELAY, Role.ROOT),
            new SharedSetting(StoreSettings.MIN_RACKS, member -> member.has(Role.ROOT), 6),
            of(ClusterSettings.VOTER_REPLACE_AFTER, Role.ROOT),
            of(ClusterSettings.FAILURE_TIMEOUT, Role.ROOT),
            of(BrokerSettings.BATCH_MAX_BYTES, Role.BROKER),
            of(BrokerSettings.TOPICS_MAX, Role.BROKER),
            of(ShardSettings.EXPIRY, Role.SEQUENCER),
            of(ShardSettings.NAME_EXPIRY, Role.SEQUENCER),
            of(ShardSettings.MAX_PUBLISHERS, Role.SEQUENCER),
            of(ShardSettings.MAX_NAMES, Role.SEQUENCER),
            new SharedSetting(ShardSettings.TRANSACTION_BYTES, member -> member.has(Role.SEQUENCER), 6),
            new SharedSetting(KafkaSettings.PARTITIONS, SharedSetting::servesKafka),
            new SharedSetting(KafkaSettings.GROUP_EXPIRY, SharedSetting::servesKafka),
            new SharedSetting(KafkaSettings.TIMESTAMP_LEAD, SharedSetting::servesKafka));

    /** These suit a cluster's own machines and network. */
    private static final List<Setting<?>> ABOUT_NODES = List.of(
            StoreSettings.REPAIR_DELAY,
            StoreSettings.MIN_RACKS,
            ClusterSettings.VOTER_REPLACE_AFTER,
            ClusterSettings.FAILURE_TIMEOUT);

    private SharedSetting(Setting<? extends Number> setting, Predicate<Member> usedBy) {
        this(setting, usedBy, 1);
    }

    public static Optional<SharedSetting> find(String key) {
        return ALL.stream().filter(shared -> shared.key().equals(key)).findAny();
    }

    public String key() {
        return setting.key();
    }

    /** Then a standby needs at least its primary's value to take over. */
    public boolean isAboutTheLog() {
        return !ABOUT_NODES.contains(setting);
    }

    /** Topics have partitions with or without a listener, so any file that states their number counts. */
    boolean hasSay(Member node, Settings file) {
        return usedBy.test(node) || (setting.equals(KafkaSettings.PARTITIONS) && file.has(setting));
    }

    private static SharedSetting of(Setting<? extends Number> setting, Role role) {
        return new SharedSetting(setting, member -> member.has(role));
    }

    public static boolean servesKafka(Member member) {
        return !member.kafkaAddress().isEmpty();
    }
}
