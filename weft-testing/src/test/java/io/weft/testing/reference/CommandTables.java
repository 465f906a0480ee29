package io.weft.testing.reference;

import io.weft.cli.Main;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Every command with its options, from the model that also gives {@code --help}. */
final class CommandTables {
    private static final Pattern MARKUP = Pattern.compile("[|*]");

    private CommandTables() {}

    static List<String> markdownLines() {
        CommandLine weft = Main.commandLine(new String[0]);
        List<String> lines = new ArrayList<>(List.of("", "## Connection options"));
        addTable(lines, connectionOptions(weft.getSubcommands().get("status").getCommandSpec()));
        weft.getSubcommands().values().forEach(command -> addCommand(lines, command));
        return lines;
    }

    private static void addCommand(List<String> lines, CommandLine command) {
        CommandSpec spec = command.getCommandSpec();
        if (spec.usageMessage().hidden()) {
            return;
        }
        List<ArgSpec> shared = connectionOptions(spec);
        String heading = (spec.parent().parent() == null ? "## " : "### ") + spec.qualifiedName();
        String summary = text(spec.usageMessage().description())
                + (shared.isEmpty() ? "" : " It takes the [connection options](#connection-options).");
        lines.addAll(List.of("", heading, "", summary));
        String forms = String.join("\n", spec.usageMessage().customSynopsis());
        if (!forms.isEmpty()) {
            lines.addAll(List.of("", "```text", forms.replaceAll("(?m)^ +", ""), "```"));
        }
        addTable(
                lines,
                spec.args().stream()
                        .filter(arg -> isListed(arg) && !shared.contains(arg))
                        .toList());
        // Reflection finds the subcommands that are methods in no fixed order.
        command.getSubcommands().values().stream()
                .distinct()
                .sorted(Comparator.comparing(CommandLine::getCommandName))
                .forEach(subcommand -> addCommand(lines, subcommand));
    }

    private static List<ArgSpec> connectionOptions(CommandSpec command) {
        return command.mixins().values().stream()
                .filter(mixin -> mixin.findOption("--server") != null)
                .flatMap(mixin -> mixin.args().stream())
                .toList();
    }

    private static boolean isListed(ArgSpec arg) {
        boolean standard = arg instanceof OptionSpec option && (option.usageHelp() || option.versionHelp());
        return !standard && !arg.hidden() && !arg.inherited();
    }

    private static void addTable(List<String> lines, List<ArgSpec> args) {
        if (!args.isEmpty()) {
            lines.addAll(List.of("", "| Argument | Meaning |", "| --- | --- |"));
            args.forEach(arg ->
                    lines.add("| `%s` | %s |".formatted(synopsis(arg).replace("|", "\\|"), text(arg.description()))));
        }
    }

    private static String synopsis(ArgSpec arg) {
        return arg instanceof OptionSpec option
                ? option.longestName() + (option.arity().max() == 0 ? "" : " " + option.paramLabel())
                : arg.paramLabel();
    }

    private static String text(String[] description) {
        return MARKUP.matcher(String.join(" ", description)).replaceAll("\\\\$0");
    }
}
