package io.weft.cli;

import io.weft.cli.bench.BenchCommand;
import io.weft.cli.check.CheckCommand;
import io.weft.cli.common.Output;
import io.weft.cli.common.StandardOutput;
import io.weft.cli.common.UsageException;
import io.weft.cli.pipe.PublishCommand;
import io.weft.cli.pipe.ReadCommand;
import io.weft.cli.setup.CertificateCommand;
import io.weft.cli.setup.InitCommand;
import io.weft.cli.setup.RestoreCommand;
import io.weft.cli.setup.TokensCommand;
import java.io.IOException;
import java.security.Security;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The {@code weft} command. A subcommand returns 0 or 1, throws {@link UsageException} for wrong usage, or throws
 * anything else with a message for the user. No stack trace is shown unless {@code WEFT_DEBUG} is set.
 */
@Command(
        name = "weft",
        description = "A shared, replicated log with one global order.",
        version = "weft 0.7.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        usageHelpWidth = 100)
public final class Main {
    private Main() {}

    private static Map<String, Class<?>> commands() {
        Map<String, Class<?>> commands = new LinkedHashMap<>();
        commands.put("demo", DemoCommand.class);
        commands.put("cluster", ClusterCommand.class);
        commands.put("init", InitCommand.class);
        commands.put("restore", RestoreCommand.class);
        commands.put("node", NodeCommand.class);
        commands.put("settings", SettingsCommand.class);
        commands.put("status", StatusCommand.class);
        commands.put("publish", PublishCommand.class);
        commands.put("read", ReadCommand.class);
        commands.put("admin", AdminCommand.class);
        commands.put("groups", GroupsCommand.class);
        commands.put("topics", TopicsCommand.class);
        commands.put("transactions", TransactionsCommand.class);
        commands.put("bench", BenchCommand.class);
        commands.put("check", CheckCommand.class);
        commands.put("tokens", TokensCommand.class);
        commands.put("certificate", CertificateCommand.class);
        return commands;
    }

    public static void main(String[] arguments) {
        // Two names that were both mangled in this way could become the same one.
        if (String.join(" ", arguments).contains("\uFFFD")) {
            System.err.println(
                    "weft: an argument is not valid in this locale's encoding. Use UTF-8, and set LC_ALL=C.UTF-8");
            System.exit(CommandLine.ExitCode.USAGE);
        }
        // The JDK would keep a name's addresses for 30 s, and its absence for 10 s. A node that has moved is wanted
        // sooner.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        StandardOutput.install();
        int status = commandLine(arguments).execute(arguments);
        try {
            if (status == CommandLine.ExitCode.OK) {
                StandardOutput.check();
            }
        } catch (IOException e) {
            status = reportFailure(e);
        }
        System.exit(status);
    }

    /** The parser for these arguments. */
    public static CommandLine commandLine(String[] arguments) {
        CommandLine line = new CommandLine(new Main());
        Map<String, Class<?>> commands = commands();
        // Building a command's model takes reflection and time, so only the named one is built.
        if (arguments.length > 0 && (commands.containsKey(arguments[0]) || arguments[0].equals("--version"))) {
            commands.keySet().removeIf(name -> !name.equals(arguments[0]));
        }
        commands.forEach(line::addSubcommand);
        return line.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                // Only where such a value is written out, since a forgotten value would swallow the next option.
                .setAllowOptionsAsOptionParameters(
                        Stream.of(arguments).anyMatch(word -> word.matches("(?s)--[a-z-]+=-.*")))
                .setParameterExceptionHandler((wrong, given) -> reportUsage(wrong))
                .setExecutionExceptionHandler((thrown, command, parsed) -> reportFailure(thrown));
    }

    private static int reportUsage(ParameterException wrong) {
        CommandLine command = wrong.getCommandLine();
        System.err.println("weft: " + wrong.getMessage());
        if (wrong.getMessage() != null && wrong.getMessage().contains("Missing required subcommand")) {
            command.usage(System.err);
        } else {
            UnmatchedArgumentException.printSuggestions(wrong, System.err);
            System.err.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
        }
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportFailure(Exception thrown) {
        System.err.println("weft: " + Output.describe(thrown));
        if (System.getenv("WEFT_DEBUG") != null) {
            thrown.printStackTrace();
        }
        return thrown instanceof UsageException ? CommandLine.ExitCode.USAGE : CommandLine.ExitCode.SOFTWARE;
    }
}
