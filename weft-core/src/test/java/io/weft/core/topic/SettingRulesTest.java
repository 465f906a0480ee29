package io.weft.core.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.topic.TopicSettings;
import org.junit.jupiter.api.Test;

class SettingRulesTest {
    @Test
    void theUpgradeTakesOffOnlyAnUnlimitedSizeThatKeptNothing() {
        TopicSettings unlimited = TopicSettings.NONE.with("retention.bytes", "" + TopicSettings.UNLIMITED);
        TopicSettings compacted = unlimited
                .with("compact", "true")
                .with("kafka.cleanup.policy", "compact")
                .with("retention.time", "1");

        assertThat(SettingRules.fromFormat4(unlimited)).isEqualTo(TopicSettings.NONE);
        assertThat(SettingRules.fromFormat4(compacted)).isEqualTo(compacted);
    }
}
