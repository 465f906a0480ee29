package io.weft.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.node.Configuration;
import io.weft.node.SettingsFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link LocalCluster}: its settings file, its log and its process. A process counts as this node only if
 * its command line says so, so a recycled pid is never signalled.
 */
public final class LocalNode {
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
    private static final long POLL_NS = 5_000_000;

    private final Path folder;
    private final int id;
    private final boolean attached;
    private List<String> jvmOptions = List.of();
    /** Keeps the pipe open whose end tells an attached node to exit. */
    private @Nullable Process child;

    LocalNode(Path folder, int id, boolean attached) {
        this.folder = folder;
        this.id = id;
        this.attached = attached;
    }

    void setJvmOptions(List<String> options) {
        jvmOptions = List.copyOf(options);
    }

    public int id() {
        return id;
    }

    public Path settingsFile() {
        return file("conf");
    }

    /** Where the node's standard error goes, over all of its starts. */
    public Path log() {
        return file("log");
    }

    public Configuration configuration() {
        try {
            return Configuration.load(settingsFile(), Map.of(), Map.of());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String address() {
        return NodeSettings.address(configuration().settings());
    }

    /** The first, if it has several. */
    public Path dataDir() {
        return configuration().dataPaths().get(0);
    }

    public List<String> roles() {
        return configuration().settings().get(NodeSettings.ROLES).stream()
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .toList();
    }

    /** Changes settings, from the node's next start on, and returns whether any was different. */
    public boolean set(Map<String, String> changes) throws IOException {
        Map<String, String> values = SettingsFile.read(settingsFile());
        if (values.entrySet().containsAll(changes.entrySet())) {
            return false;
        }
        values.putAll(changes);
        new Configuration(new Settings(values), folder);
        SettingsFile.write(settingsFile(), values);
        return true;
    }

    /** The process, unless the node is stopped. A paused node has one. */
    public Optional<ProcessHandle> process() {
        if (child != null && child.isAlive()) {
            return Optional.of(child.toHandle());
        }
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(file("pid")).strip()))
                    .filter(process -> process.info().commandLine().orElse("").contains(marker() + " "));
        } catch (NoSuchFileException | NumberFormatException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public boolean isRunning() {
        return process().isPresent();
    }

    /** Starts the process unless it runs, and does not wait for it. */
    public void start() throws IOException {
        if (isRunning()) {
            return;
        }
        List<String> arguments =
                new ArrayList<>(List.of("node", "--config", settingsFile().toString()));
        if (attached) {
            arguments.add("--until-input-ends");
        }
        List<String> command = Jvm.weft(jvmOptions, arguments);
        command.add(1, marker());
        if (Files.isExecutable(SETSID)) {
            // In a session of its own, a node does not get the signals that are meant for the caller's terminal.
            command.add(0, SETSID.toString());
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()));
        if (!attached) {
            builder.redirectInput(new File("/dev/null"));
        }
        builder.environment().keySet().removeAll(LocalCluster.OWN_VARIABLES);
        child = builder.start();
        Files.writeString(file("pid"), child.pid() + "\n");
    }

    /** Sends SIGTERM, and does not wait. */
    public void terminate() {
        process().ifPresent(ProcessHandle::destroy);
    }

    /** Sends SIGTERM and waits, and kills the node if it takes longer than the given time. */
    public void stop(Duration patience) throws IOException {
        terminate();
        if (!awaitExit(patience)) {
            kill();
        }
    }

    /** Sends SIGKILL, and waits until the process is gone. */
    public void kill() throws IOException {
        process().ifPresent(ProcessHandle::destroyForcibly);
        if (!awaitExit(KILL_TIMEOUT)) {
            throw new IOException("node " + id + " does not end, even on SIGKILL. Its disk may hang");
        }
    }

    /** Freezes the process with SIGSTOP. */
    public void pause() throws IOException {
        signal("STOP");
    }

    public void resume() throws IOException {
        signal("CONT");
    }

    /** Kills the node and deletes its data. */
    public void wipe() throws IOException {
        kill();
        for (Path folder : configuration().dataPaths()) {
            LocalCluster.deleteTree(folder);
        }
    }

    /** The last line of the log, which says why a node stopped. */
    public String lastWords() throws IOException {
        List<String> lines =
                new String(Files.readAllBytes(log()), UTF_8).lines().toList();
        return lines.isEmpty()
                ? "it logged nothing"
                : lines.get(lines.size() - 1).replaceFirst("^weft: ", "");
    }

    /** Waits for a node that has just been stopped or killed, by anyone, to give up its port. */
    void awaitEnding() {
        if (isEnding()) {
            awaitExit(KILL_TIMEOUT);
        }
    }

    private boolean awaitExit(Duration patience) {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        while (isRunning() || isEnding()) {
            if (System.nanoTime() - deadlineNs > 0) {
                return false;
            }
            LockSupport.parkNanos(POLL_NS);
        }
        return true;
    }

    /**
     * On Linux an ending process loses its command line with its memory, and its port and its lock only later. It has let go
     * of them once it is a zombie with one thread, and it may stay one for good.
     */
    private boolean isEnding() {
        try {
            String status = Files.readString(
                    Path.of("/proc", Files.readString(file("pid")).strip(), "status"));
            boolean ended = status.contains("State:\tZ") && status.contains("Threads:\t1\n");
            return status.startsWith("Name:\tjava\n") && !status.contains("VmSize:") && !ended;
        } catch (IOException e) {
            return false;
        }
    }

    private void signal(String name) throws IOException {
        long pid = process()
                .orElseThrow(() -> new IOException("node " + id + " is not running"))
                .pid();
        Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start();
        if (kill.onExit().join().exitValue() != 0) {
            throw new IOException("cannot send SIG" + name + " to node " + id);
        }
    }

    private String marker() {
        return "-Dweft.local.node=" + settingsFile();
    }

    private Path file(String extension) {
        return folder.resolve("node-" + id + "." + extension);
    }
}
