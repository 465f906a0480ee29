package io.weft.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Builds the command line that runs {@code weft} in a new JVM, from this one's classes and as {@code bin/weft} would. */
public final class Jvm {
    private static final String MAIN_CLASS = "io.weft.cli.Main";

    private Jvm() {}

    public static List<String> weft(List<String> jvmOptions, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(options("all"));
        String first = arguments.isEmpty() ? "" : arguments.get(0);
        command.addAll(options(first.equals("node") || first.equals("bench") ? first : "command"));
        command.addAll(jvmOptions);
        Arrays.stream(System.getenv().getOrDefault("WEFT_JAVA_OPTS", "").split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(command::add);
        String classPath = Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
        command.addAll(List.of("-cp", classPath, MAIN_CLASS));
        command.addAll(arguments);
        return command;
    }

    private static List<String> options(String name) {
        try (InputStream file = Objects.requireNonNull(Jvm.class.getResourceAsStream("/jvm/" + name + ".options"))) {
            return new String(file.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
