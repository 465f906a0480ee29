package io.weft.protocol.topic;

import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Since;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** One change of one topic. It is made whole or not at all. Settings are written as in a settings file. */
public sealed interface TopicChange {
    /** For a number of partitions: the cluster's {@code kafka.partitions}. */
    int DEFAULT_PARTITIONS = -1;

    /** For a setting's value: takes the setting off the topic. */
    String DEFAULT_VALUE = "default";

    /** For a setting's key: adds the value's parts to the policy that the topic has then. */
    String APPEND_TO_POLICY = "cleanup.policy+";

    /** The same, to take parts off. */
    String SUBTRACT_FROM_POLICY = "cleanup.policy-";

    String topic();

    /** {@code owner} is the user against whose quota it counts, or empty. */
    @Sized
    @Tag(0x70C1A001)
    record Create(
            String topic,
            int partitions,
            List<SettingText> settings,
            @Added String owner) implements TopicChange {
        public Create(String topic, int partitions, List<SettingText> settings) {
            this(topic, partitions, settings, "");
        }
    }

    /** Raises the number of partitions to {@code partitions}. Only later messages fall into the new ones. */
    @Sized
    @Tag(0x70C1A002)
    record AddPartitions(String topic, int partitions) implements TopicChange {}

    /**
     * With {@code replace}, the topic loses the settings that are not given, except those that Kafka has no name for.
     *
     * @param keepsPolicy whether, as in Kafka, a change of its retention leaves {@link TopicSettings#policy} as it is. Every voter
     *     ignores it before format 5
     */
    @Sized
    @Tag(0x70C1A003)
    record Configure(
            String topic,
            List<SettingText> settings,
            boolean replace,
            @Added boolean keepsPolicy) implements TopicChange {
        public Configure(String topic, List<SettingText> settings, boolean replace) {
            this(topic, settings, replace, false);
        }
    }

    /** Deletes a topic and hides all its messages. */
    @Sized
    @Tag(0x70C1A004)
    record Delete(String topic) implements TopicChange {}

    /** The same for the one topic of the name that has this {@link Topic#born}. */
    @Sized
    @Since(6)
    @Tag(0x70C1A007)
    record DeleteExactly(String topic, long born) implements TopicChange {}

    /** Deletes a topic that the sender takes to keep no message. It hides none: any that the root then finds brings the topic back. Only format 4 heeds {@code emptyBelow}. */
    @Sized
    @Tag(0x70C1A005)
    record DeleteEmpty(String topic, long emptyBelow) implements TopicChange {}

    /**
     * Raises the floor of the whole topic, and those of single partitions. A lower position changes nothing.
     *
     * @param created that of the topic for which the positions were worked out
     */
    @Sized
    @Tag(0x70C1A006)
    record RaiseFloors(String topic, long created, long floor, long[] floors) implements TopicChange {}
}
