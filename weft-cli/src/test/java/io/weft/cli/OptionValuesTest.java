package io.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

class OptionValuesTest {
    @ParameterizedTest
    @ValueSource(strings = {"-hK3q9", "-Vb7_a", "--last"})
    void aValueAfterAnEqualsSignMayLookLikeAnOption(String key) {
        assertThat(parse("read", "--topic", "t", "--key=" + key)
                        .subcommand()
                        .matchedOption("--key")
                        .originalStringValues())
                .containsExactly(key);
    }

    @Test
    void aForgottenValueDoesNotSwallowTheNextOption() {
        assertThatThrownBy(() -> parse("read", "--topic=t", "--key", "--last")).isInstanceOf(ParameterException.class);
    }

    private static ParseResult parse(String... arguments) {
        return Main.commandLine(arguments).parseArgs(arguments);
    }
}
