package io.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.common.Caller;
import io.weft.cli.common.ServerOptions;
import org.junit.jupiter.api.Test;

class BrokerDisksTest {
    @Test
    void disksThatCannotBeAskedAboutAreUnknownAndNotGood() {
        try (Caller caller = new Caller(new ServerOptions().credentials())) {
            assertThat(BrokerDisks.findUnfit(caller, "")).isEmpty();
        }
    }
}
