package io.weft.testing.process;

import io.weft.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What a node's process takes, on Linux. Measuring it costs the node a full collection. */
record Footprint(long residentBytes, long peakResidentBytes, long liveHeapBytes, long descriptors) {
    static Footprint of(LocalNode node) throws IOException {
        long pid = pid(node);
        return new Footprint(
                statusBytes(pid, "VmRSS:"), statusBytes(pid, "VmHWM:"), liveHeapBytes(pid), descriptors(pid));
    }

    /** Lowers a running node's {@code ulimit -n}. */
    static void limitDescriptors(LocalNode node, int most) throws IOException {
        Cli.finish(new ProcessBuilder("prlimit", "--pid", String.valueOf(pid(node)), "--nofile=" + most).start())
                .expect(0);
    }

    @Override
    public String toString() {
        return "%d MiB resident, %d KiB of live heap, %d descriptors"
                .formatted(residentBytes >> 20, liveHeapBytes >> 10, descriptors);
    }

    private static long pid(LocalNode node) throws IOException {
        if (!node.isRunning()) {
            throw new IOException("node " + node.id() + " has stopped: " + node.lastWords());
        }
        return node.process().orElseThrow().pid();
    }

    private static long statusBytes(long pid, String field) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
                .filter(line -> line.startsWith(field))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                .sum();
    }

    private static long descriptors(long pid) throws IOException {
        try (Stream<Path> open = Files.list(Path.of("/proc/" + pid + "/fd"))) {
            return open.count();
        }
    }

    /** The last number of a class histogram, which follows a full collection. */
    static long liveHeapBytes(long pid) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        // A JVM stands still while it writes its histogram, so this one could not empty a pipe of its own.
        Path file = Files.createTempFile("weft-histogram", ".txt");
        Cli.finish(new ProcessBuilder(jcmd, String.valueOf(pid), "GC.class_histogram")
                        .redirectOutput(file.toFile())
                        .start())
                .expect(0);
        String histogram = Files.readString(file).strip();
        Files.delete(file);
        return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
    }
}
