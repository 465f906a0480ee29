package io.weft.testing.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.node.SettingsTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Holds the pages of docs/reference to the code. {@code weft-testing/write-reference} has it write them instead. */
@Timeout(300)
@Isolated
class ReferenceTest {
    private static final String MARKER = "<!-- weft-testing/write-reference generates the rest of this page. -->\n";

    @Test
    void settings() throws IOException {
        check("settings.md", SettingsTable.markdownLines());
    }

    @Test
    void commands() throws IOException {
        check("commands.md", CommandTables.markdownLines());
    }

    @Test
    void metrics(@TempDir Path folder) throws IOException, InterruptedException {
        check("metrics.md", MetricsTable.markdownLines(folder));
    }

    private static void check(String name, List<String> lines) throws IOException {
        Path page = Path.of("../docs/reference", name);
        String text = Files.readString(page);
        assertThat(text).contains(MARKER);
        String expected = text.substring(0, text.indexOf(MARKER)) + MARKER + String.join("\n", lines) + "\n";
        if (Boolean.getBoolean("weft.write.reference")) {
            Files.writeString(page, expected);
        }
        assertThat(page)
                .as("The page is stale: run weft-testing/write-reference")
                .hasContent(expected);
    }
}
