package io.weft.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LogOutputTest {
    @Test
    void anOutputThatNobodyReadsBlocksNoWriterAndLaterSaysWhatItLacks() throws IOException {
        Pipe pipe = Pipe.open();
        String padding = "é".repeat(500);
        int lines = 4 * LogOutput.MOST_BYTES / 1000;
        try (PrintStream target = new PrintStream(Channels.newOutputStream(pipe.sink()), true, UTF_8);
                BufferedReader in =
                        new BufferedReader(new InputStreamReader(Channels.newInputStream(pipe.source()), UTF_8))) {
            PrintStream log = new PrintStream(new LogOutput(target), false, UTF_8);
            for (int i = 0; i < lines; i++) {
                log.println(i + padding);
            }

            int kept = 0;
            String line = in.readLine();
            for (; line.endsWith(padding); line = in.readLine()) {
                kept++;
            }
            log.println("again");

            assertThat(kept).isBetween(lines / 5, lines / 2);
            assertThat(line).contains(" " + (lines - kept) + " lines of this log were dropped");
            assertThat(in.readLine()).isEqualTo("again");
        }
    }
}
