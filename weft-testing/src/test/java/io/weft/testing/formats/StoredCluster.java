package io.weft.testing.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.GroupInfo;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.core.host.Disk;
import io.weft.protocol.admin.AccessMessages;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Header;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * The disks of three nodes that were killed at work, as a zip of {@code NODE/PATH}. They hold batches in each compression,
 * open and closed segments, stored and inline slices, the epoch log, checkpoints, groups, names, users, and the root's
 * snapshot and log. What they must read as is fixed here, since the files of released versions never change.
 */
public final class StoredCluster {
    public static final Path FOLDER = Path.of("src/test/resources/formats");

    static final int MESSAGES = 600;
    static final int TRIMMED = 10;
    private static final List<Compression> COMPRESSIONS = List.of(Compression.NONE, Compression.LZ4, Compression.ZSTD);
    private static final Map<String, GroupInfo.Offset> OFFSETS = Map.of("part-0", new GroupInfo.Offset(42, "note"));
    private static final AccessMessages.User USER = new AccessMessages.User(
            "shop",
            AccessMessages.hash("a token"),
            new AccessMessages.Rights(List.of("topic-*"), List.of("topic-0"), List.of("early"), false));

    private StoredCluster() {}

    private static SimCluster newCluster() {
        return new SimCluster(1, 1)
                .set("segment.bytes", "16KiB")
                .set("shard.inline.bytes", "128")
                .set("root.snapshot.entries", "64");
    }

    static void write(Path zip) throws IOException {
        SimCluster cluster = newCluster().start();
        Weft weft = cluster.client("writer");
        List<Publisher> publishers = new ArrayList<>();
        for (Compression compression : COMPRESSIONS) {
            publishers.add(cluster.await(weft.publisher()
                    .name("loader-" + publishers.size())
                    .compression(compression)
                    .openAsync()));
        }
        publish(cluster, publishers, 0, MESSAGES - 30);
        cluster.ask(3, new AccessMessages.AddUser(USER, 0));
        cluster.await(weft.admin().trim(TRIMMED));
        cluster.await(weft.groups().resetAsync("early", 100));
        cluster.await(weft.groups().commitOffsetsAsync("early", 7, OFFSETS));
        cluster.world().run(Duration.ofSeconds(3));
        assertThat(cluster.metric("weft.shard.checkpoint.bytes")).isPositive();
        assertThat(cluster.metric("weft.root.epochs")).isGreaterThan(3 * 2 * 64);
        // What follows is newer than the checkpoints, so it has to be replayed.
        publish(cluster, publishers, MESSAGES - 30, MESSAGES);
        cluster.await(weft.groups().resetAsync("late-" + "x".repeat(200), 590));
        cluster.machines().forEach(machine -> machine.kill());
        assertThat(cluster.machines().stream()
                        .mapToDouble(machine -> machine.host()
                                .metrics()
                                .counter("weft.shard.slices", "form", "stored")
                                .count())
                        .sum())
                .isPositive();
        save(filesOf(cluster), zip);
    }

    private static void publish(SimCluster cluster, List<Publisher> publishers, int from, int end) {
        for (int i = from; i < end; i++) {
            long position = cluster.await(publishers.get(i % 3).publish(topic(i), key(i), value(i), headers(i)));
            assertThat(i < MESSAGES ? position : cluster.withoutHoles(position)).isEqualTo(i);
        }
    }

    static void save(SortedMap<String, byte[]> files, Path zip) throws IOException {
        try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(zip))) {
            for (Map.Entry<String, byte[]> file : files.entrySet()) {
                ZipEntry entry = new ZipEntry(file.getKey());
                entry.setTimeLocal(LocalDateTime.of(2027, 1, 1, 0, 0));
                out.putNextEntry(entry);
                out.write(file.getValue());
            }
        }
    }

    static SortedMap<String, byte[]> filesOf(SimCluster cluster) throws IOException {
        SortedMap<String, byte[]> files = new TreeMap<>();
        for (int id : cluster.ids()) {
            files.putAll(filesOf(cluster.machine(id).disk(), id + "/"));
        }
        return files;
    }

    static SortedMap<String, byte[]> filesOf(SimDisk disk, String prefix) throws IOException {
        SortedMap<String, byte[]> files = new TreeMap<>();
        for (String path : disk.paths()) {
            try (Disk.File file = open(disk, path)) {
                ByteBuf bytes = Unpooled.buffer((int) file.size());
                file.read(0, bytes, (int) file.size());
                files.put(prefix + path, ByteBufUtil.getBytes(bytes));
            }
        }
        return files;
    }

    public static SortedMap<String, byte[]> files(Path zip) throws IOException {
        SortedMap<String, byte[]> files = new TreeMap<>();
        try (ZipInputStream in = new ZipInputStream(Files.newInputStream(zip))) {
            for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
                files.put(entry.getName(), in.readAllBytes());
            }
        }
        return files;
    }

    /** Starts the nodes on these files. */
    public static SimCluster restore(SortedMap<String, byte[]> files) throws IOException {
        SimCluster cluster = load(files);
        cluster.ids().forEach(cluster::start);
        return cluster;
    }

    /** Nodes that have these files and are not running. */
    public static SimCluster load(Map<String, byte[]> files) throws IOException {
        SimCluster cluster = newCluster();
        for (Map.Entry<String, byte[]> stored : files.entrySet()) {
            String[] nodeAndPath = stored.getKey().split("/", 2);
            put(cluster.machine(Integer.parseInt(nodeAndPath[0])).disk(), nodeAndPath[1], stored.getValue());
        }
        return cluster;
    }

    public static void put(SimDisk disk, String path, byte[] bytes) throws IOException {
        try (Disk.File file = open(disk, path)) {
            file.write(0, Unpooled.wrappedBuffer(bytes));
            file.sync();
        }
        folderOf(disk, path).syncFolder();
    }

    /** Checks that everything is there, and that the log goes on. */
    public static void check(SimCluster cluster) {
        cluster.awaitStatus("the cluster is ready", report -> report.ready());
        Weft weft = cluster.client("checker");
        for (int i = 0; i < 3; i++) {
            Publisher resumed =
                    cluster.await(weft.publisher().name("loader-" + i).openAsync());
            assertThat(resumed.orderedBefore()).isEqualTo(MESSAGES / 3);
            publish(cluster, List.of(resumed, resumed, resumed), MESSAGES + i, MESSAGES + i + 1);
        }
        Reader reader = cluster.await(weft.reader().fromStart().openAsync());
        List<Message> read = new ArrayList<>();
        cluster.world().runUntil("all is read", Duration.ofSeconds(60), () -> {
            read.addAll(reader.poll(Duration.ZERO));
            return read.size() >= MESSAGES + 3 - TRIMMED;
        });
        for (int i = TRIMMED; i < MESSAGES + 3; i++) {
            Message message = read.get(i - TRIMMED);
            assertThat(new Object[] {
                        i < MESSAGES ? message.position() : cluster.withoutHoles(message.position()),
                        message.topic(),
                        message.key(),
                        message.value(),
                        message.headers()
                    })
                    .isEqualTo(new Object[] {(long) i, topic(i), key(i), value(i), headers(i)});
        }
        GroupInfo early = cluster.await(weft.groups().describeAsync("early"));
        assertThat(early.position()).hasValue(100);
        assertThat(early.offsets()).isEqualTo(OFFSETS);
        assertThat(cluster.await(weft.groups().describeAsync("late-" + "x".repeat(200)))
                        .position())
                .hasValue(590);
        assertThat(cluster.await(weft.topicsAsync())).containsExactly("topic-0", "topic-1");
        assertThat(cluster.ask(3, new AccessMessages.ListUsers(-1)).users()).containsExactly(USER);
    }

    private static String topic(int message) {
        return "topic-" + message % 2;
    }

    private static byte[] key(int message) {
        return message % 5 == 0 ? null : ("key-" + message).getBytes(UTF_8);
    }

    private static byte[] value(int message) {
        return message % 7 == 0
                ? null
                : ("value " + message + ";").repeat(message % 40).getBytes(UTF_8);
    }

    private static List<Header> headers(int message) {
        return message % 4 == 0 ? List.of(new Header("trace", key(message))) : List.of();
    }

    private static Disk.File open(SimDisk disk, String path) throws IOException {
        return folderOf(disk, path).open(path.substring(path.lastIndexOf('/') + 1));
    }

    private static Disk folderOf(SimDisk disk, String path) throws IOException {
        return disk.folder(path.substring(0, path.lastIndexOf('/')));
    }
}
