package io.weft.cli.check;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code weft check}. */
@Command(name = "check", description = "Checks recorded client histories of one cluster against the promises.")
public final class CheckCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "HISTORY", description = "Files from weft bench --history.")
    private List<Path> files = List.of();

    @Option(names = "--json", description = "Print the verdict as JSON.")
    private boolean json;

    @Option(names = "--print", description = "Print the events, one a line, and do not check them.")
    private boolean print;

    @Option(
            names = "--condense",
            paramLabel = "FILE",
            description = "Write a new, shorter history that breaks the same promises, and do not check it.")
    private @Nullable Path condensed;

    @Override
    public Integer call() throws IOException {
        if (condensed != null) {
            try (HistoryWriter writer = new HistoryWriter(Files.newOutputStream(condensed, CREATE_NEW), 0)) {
                JoinedReads joined = new JoinedReads(writer.stream());
                replay(joined);
                joined.flush();
            }
            return 0;
        }
        if (print) {
            PrintWriter out =
                    new PrintWriter(new BufferedWriter(new OutputStreamWriter(System.out, StandardCharsets.UTF_8)));
            try {
                replay(HistoryText.to(out::println));
            } finally {
                out.flush();
            }
            return 0;
        }
        Checker checker = new Checker();
        replay(checker);
        Verdict verdict = checker.finish();
        System.out.println(json ? toJson(verdict) : verdict);
        return verdict.violations() == 0 ? 0 : 1;
    }

    private void replay(History history) throws IOException {
        for (Path file : files) {
            if (!print) {
                history.firstTag(0);
            }
            try (InputStream in = Files.newInputStream(file)) {
                if (!HistoryReader.replay(in, history)) {
                    System.err.println("weft: " + file + " stops short; only the events before that are checked");
                }
            } catch (FileSystemException e) {
                throw e;
            } catch (IOException e) {
                throw new IOException(file + ": " + e.getMessage(), e);
            }
        }
    }

    private static ObjectNode toJson(Verdict verdict) {
        ObjectNode json = new ObjectMapper().createObjectNode().put("violations", verdict.violations());
        ObjectNode broken = json.putObject("broken");
        verdict.broken().forEach((promise, count) -> broken.put(promise.label(), count));
        verdict.examples().forEach(json.putArray("examples")::add);
        verdict.waived().stream().map(Promise::label).forEach(json.putArray("not_checked")::add);
        return json.put("acknowledged", verdict.acknowledged())
                .put("acknowledged_and_read", verdict.acknowledgedAndRead())
                .put("lost", verdict.lost())
                .put("unknown", verdict.unknown())
                .put("delivered", verdict.delivered());
    }
}
