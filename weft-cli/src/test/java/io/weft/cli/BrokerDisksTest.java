package io.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.common.Caller;
import io.weft.cli.common.ServerOptions;
import io.weft.protocol.front.ListUnfitBrokers;
import org.junit.jupiter.api.Test;

class BrokerDisksTest {
    @Test
    void disksThatCannotBeAskedAboutAreUnknownAndNotGood() {
        try (Caller caller = new Caller(new ServerOptions().credentials())) {
            assertThat(caller.isKnown(new ListUnfitBrokers())).isFalse();

            assertThat(BrokerDisks.findUnfit(caller, "")).isEmpty();
        }
    }
}
