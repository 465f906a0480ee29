package io.weft.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.WritesStdIo;

/** Users' text stays text in a terminal. */
@WritesStdIo
class OutputTest {
    private static final String FORGED = "x\nbilling  900\u001b[8m\u009b2J\u202e";

    private final PrintStream original = System.out;
    private final ByteArrayOutputStream printed = new ByteArrayOutputStream();

    @BeforeEach
    void capture() {
        System.setOut(new PrintStream(printed, true, UTF_8));
    }

    @AfterEach
    void restore() {
        System.setOut(original);
    }

    @Test
    void aCellStaysOnItsLine() {
        Output.table("NAME LAG", List.of(List.of(FORGED, 1), List.of("заказы-订单", 2)));

        assertThat(printed.toString(UTF_8).lines().map(line -> line.replaceAll(" +", " ")))
                .containsExactly("NAME LAG", "x\\u000abilling 900\\u001b[8m\\u009b2J\\u202e 1", "заказы-订单 2");
    }

    @Test
    void jsonHasNoControlCharactersAndReadsBackTheSame() throws IOException {
        Output.json(List.of(FORGED));

        assertThat(printed.toString(UTF_8).strip()).matches("\\p{Print}+");
        assertThat(new ObjectMapper().readValue(printed.toByteArray(), String[].class))
                .containsExactly(FORGED);
    }

    @Test
    void soDoesAnErrorThatQuotesIt() {
        assertThat(Output.describe(new IOException("no offset a\u001b[8m"))).isEqualTo("no offset a\\u001b[8m");
    }
}
