package io.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultChannelId;
import io.netty.util.internal.MacAddressUtil;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LogLevelsTest {
    /** Netty wants one only for the ids of its channels, where the random bytes that it then takes do as well. */
    @Test
    void aHostWithoutAHardwareAddressGetsNoWarning() {
        assertThat(LoggerFactory.getLogger(MacAddressUtil.class).isWarnEnabled())
                .isFalse();
        assertThat(LoggerFactory.getLogger(DefaultChannelId.class).isWarnEnabled())
                .isTrue();
    }
}
