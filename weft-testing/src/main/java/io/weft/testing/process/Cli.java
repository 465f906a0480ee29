package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.cli.local.Jvm;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Runs {@code weft} commands as a user would, each in a process of its own. */
public record Cli(Map<String, String> environment) {
    private static final long PATIENCE_SECONDS = 180;
    private static final Executor OWN_THREAD = task -> new Thread(task).start();

    /** How a command ended. */
    public record Ran(int status, byte[] bytes, String err) {
        public String out() {
            return new String(bytes, UTF_8);
        }

        public List<String> lines() {
            return out().lines().toList();
        }

        /** Returns this, or throws if the exit status was another. */
        public Ran expect(int wanted) {
            if (status != wanted) {
                throw new AssertionError("exit status " + status + ", not " + wanted + ": " + err);
            }
            return this;
        }
    }

    public static Cli at(String servers) {
        return new Cli(Map.of("WEFT_SERVER", servers));
    }

    public Cli with(String variable, Object value) {
        Map<String, String> more = new HashMap<>(environment);
        more.put(variable, value.toString());
        return new Cli(more);
    }

    /** Starts a command, which is killed if it runs for minutes. Each text is split at its spaces. */
    public Process start(Object... arguments) throws IOException {
        List<String> words = new ArrayList<>();
        for (Object argument : arguments) {
            words.addAll(
                    argument instanceof String text ? Arrays.asList(text.split(" ")) : List.of(argument.toString()));
        }
        ProcessBuilder builder = new ProcessBuilder(Jvm.weft(List.of("-XX:TieredStopAtLevel=1"), words));
        builder.environment().keySet().removeIf(name -> name.startsWith("WEFT_") && !name.equals("WEFT_JAVA_OPTS"));
        builder.environment().putAll(environment);
        Process process = builder.start();
        CompletableFuture.delayedExecutor(PATIENCE_SECONDS, TimeUnit.SECONDS).execute(process::destroyForcibly);
        return process;
    }

    public Ran run(Object... arguments) throws IOException {
        return feed(new byte[0], arguments);
    }

    public Ran feed(String input, Object... arguments) throws IOException {
        return feed(input.getBytes(UTF_8), arguments);
    }

    public Ran feed(byte[] input, Object... arguments) throws IOException {
        Process process = start(arguments);
        OWN_THREAD.execute(() -> {
            try (OutputStream in = process.getOutputStream()) {
                in.write(input);
            } catch (IOException e) {
                process.onExit().join(); // It ended without reading everything, and its status says why.
            }
        });
        return finish(process);
    }

    /** Waits for a started command, and takes what is left of its output. */
    public static Ran finish(Process process) {
        CompletableFuture<byte[]> err = CompletableFuture.supplyAsync(() -> all(process.getErrorStream()), OWN_THREAD);
        byte[] out = all(process.getInputStream());
        return new Ran(process.onExit().join().exitValue(), out, new String(err.join(), UTF_8));
    }

    private static byte[] all(InputStream stream) {
        try {
            return stream.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
