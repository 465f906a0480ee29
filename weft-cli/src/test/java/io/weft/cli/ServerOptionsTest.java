package io.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.common.ServerOptions;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ServerOptionsTest {
    @Test
    void theRackReachesTheClient() {
        assertThat(CommandLine.populateCommand(new ServerOptions(), "--rack", "eu-1a")
                        .builder())
                .hasFieldOrPropertyWithValue("rack", "eu-1a");
        assertThat(CommandLine.populateCommand(new ServerOptions()).builder()).hasFieldOrPropertyWithValue("rack", "");
    }
}
