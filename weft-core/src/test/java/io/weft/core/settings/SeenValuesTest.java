package io.weft.core.settings;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.settings.SettingsRegistry.Value;
import org.junit.jupiter.api.Test;

class SeenValuesTest {
    @Test
    void aValueIsNewUntilItsKeyIsChosenAndNeverAgainAlsoAfterASnapshot() {
        SeenValues seen = new SeenValues();
        seen.see(new Value("time", "60s", 60), true);
        seen.see(new Value("bytes", "60", 60), true);
        seen.onChosen("time");

        ByteBuf snapshot = Unpooled.buffer();
        seen.save(snapshot);
        SeenValues loaded = new SeenValues();
        loaded.load(snapshot);
        loaded.see(new Value("time", "1m", 60), true);

        assertThat(loaded.isNew(new Value("time", "1m", 60))).isFalse();
        assertThat(loaded.isNew(new Value("bytes", "60", 60))).isTrue();
    }
}
