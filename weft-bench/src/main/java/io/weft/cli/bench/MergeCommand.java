package io.weft.cli.bench;

import com.fasterxml.jackson.core.JacksonException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "merge",
        description = "Adds up the JSON results of processes that ran side by side. Give their histories to `weft"
                + " check`, which also compares one process's reads with another's acknowledgements.")
final class MergeCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "RESULT", description = "The output of weft bench --json.")
    private List<Path> files = List.of();

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        List<Result> parts = new ArrayList<>();
        for (Path file : files) {
            try {
                parts.add(Results.JSON.readValue(Files.readAllBytes(file), Result.class));
            } catch (JacksonException e) {
                throw new IOException(file + " is not the output of weft bench --json", e);
            }
        }
        Result merged = Results.merge(parts);
        System.out.println(json ? Results.JSON.writeValueAsString(merged) : merged.summary());
        return merged.violations() == 0 ? 0 : 1;
    }
}
