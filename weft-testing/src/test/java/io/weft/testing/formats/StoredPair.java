package io.weft.testing.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The disks of a {@link StoredCluster} and of its standby, as a zip of {@code SITE/NODE/PATH}. The standby had caught up when
 * all were killed, and a transaction was open.
 */
public record StoredPair(SimCluster primary, SimCluster standby) {
    static final Path FOLDER = StoredCluster.FOLDER.resolve("pair");

    private static StoredPair of(SimCluster primary) {
        return new StoredPair(primary, primary.standby("w", 1));
    }

    /** The release's {@link StoredCluster} must be pinned already. */
    static void write(String release) throws IOException {
        StoredPair pair =
                of(StoredCluster.restore(StoredCluster.files(StoredCluster.FOLDER.resolve(release + ".zip"))));
        pair.primary.awaitHealthy();
        pair.standby.start().awaitHealthy();
        pair.primary
                .await(pair.primary.client("writer").transactor("open").openAsync())
                .begin()
                .publish("topic-0", "never committed".getBytes(UTF_8));
        pair.primary.world().run(Duration.ofSeconds(5));
        pair.sites().forEach(site -> site.machines().forEach(SimMachine::kill));

        SortedMap<String, byte[]> files = new TreeMap<>();
        StoredCluster.filesOf(pair.primary).forEach((path, bytes) -> files.put("primary/" + path, bytes));
        StoredCluster.filesOf(pair.standby).forEach((path, bytes) -> files.put("standby/" + path, bytes));
        StoredCluster.save(files, Files.createDirectories(FOLDER).resolve(release + ".zip"));
    }

    /** Nodes that have a release's files and are not running. */
    public static StoredPair load(String release) throws IOException {
        StoredPair pair = of(StoredCluster.load(Map.of()));
        for (Map.Entry<String, byte[]> file :
                StoredCluster.files(FOLDER.resolve(release + ".zip")).entrySet()) {
            String[] place = file.getKey().split("/", 3);
            SimCluster site = place[0].equals("primary") ? pair.primary : pair.standby;
            StoredCluster.put(site.machine(Integer.parseInt(place[1])).disk(), place[2], file.getValue());
        }
        return pair;
    }

    public Stream<SimCluster> sites() {
        return Stream.of(primary, standby);
    }
}
