package io.weft.core.settings;

import io.weft.core.host.Setting;
import java.util.List;

/** The settings on which all Kafka listeners must agree. They are here because any node may be asked to change them. */
public final class KafkaSettings {
    public static final Setting<Integer> PARTITIONS = Setting.number(
            "kafka.partitions", 1, 1, 4096, "Kafka partitions of a topic that was not created with a number");
    public static final Setting<Long> GROUP_EXPIRY = Setting.duration(
            "kafka.group.expiry", "7d", "How long a Kafka group with no members and no commits keeps its offsets");
    public static final Setting<Long> TIMESTAMP_LEAD = Setting.duration(
            "kafka.timestamp.lead",
            "unlimited",
            "The most by which any timestamp is ahead of the cluster's clock. A bound shortens Kafka's searches by time");

    public static final List<Setting<?>> ALL = List.of(PARTITIONS, GROUP_EXPIRY, TIMESTAMP_LEAD);

    private KafkaSettings() {}
}
