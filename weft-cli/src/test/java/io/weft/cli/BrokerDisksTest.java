package io.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.common.NodeCaller;
import io.weft.cli.common.ServerOptions;
import org.junit.jupiter.api.Test;

class BrokerDisksTest {
    @Test
    void disksThatCannotBeAskedAboutAreUnknownAndNotGood() {
        try (NodeCaller caller = new NodeCaller(new ServerOptions().credentials())) {
            assertThat(BrokerDisks.findUnfit(caller, "")).isEmpty();
        }
    }
}
