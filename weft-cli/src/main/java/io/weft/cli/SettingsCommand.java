package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.node.SettingsTable;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Lists every setting, with its default on this machine.")
final class SettingsCommand implements Runnable {
    @Option(names = "--markdown", description = "Prints the manual's tables.")
    private boolean markdown;

    @Override
    public void run() {
        if (markdown) {
            SettingsTable.markdownLines().forEach(System.out::println);
            return;
        }
        for (SettingsTable.Section section : SettingsTable.Section.values()) {
            System.out.println((section.ordinal() == 0 ? "" : System.lineSeparator()) + section.title());
            Output.table(
                    "KEY DEFAULT MEANING",
                    section.settings().stream()
                            .map(setting -> List.of(setting.key(), setting.defaultText(), setting.description()))
                            .toList());
        }
    }
}
