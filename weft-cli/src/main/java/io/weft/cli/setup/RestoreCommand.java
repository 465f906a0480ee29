package io.weft.cli.setup;

import io.weft.cli.common.UsageException;
import io.weft.core.recovery.Restore;
import io.weft.node.Configuration;
import io.weft.node.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Restores one node from a backup. */
@Command(description = "Fills a node's empty folders from a backup. Run it for every node, and then start them.")
public final class RestoreCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's settings.")
    private Path config = Path.of("");

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a setting.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    @Parameters(paramLabel = "DIR", description = "What `weft admin backup` wrote.")
    private Path backup = Path.of("");

    @Override
    public Integer call() throws IOException {
        UsageException.require(Files.isDirectory(backup), backup + " is not a folder");
        Restore.Restored done = NodeProcess.restore(Configuration.load(config, System.getenv(), overrides), backup);
        System.out.println("Restored " + done.segments() + " segments" + (done.voter() ? " and the root's log" : "")
                + ". The cluster will have the log from " + done.start() + " to " + done.end() + ", in a new history"
                + ". Restore every node from this run of the backup, %016x".formatted(done.run()));
        return 0;
    }
}
