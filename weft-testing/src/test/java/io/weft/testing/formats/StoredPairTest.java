package io.weft.testing.formats;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.core.view.Upgrade;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The disks of each release's standby open whole, with its primary and without. */
class StoredPairTest {
    static List<String> pinned() throws IOException {
        try (Stream<Path> zips = Files.list(StoredPair.FOLDER)) {
            return zips.map(zip -> zip.getFileName().toString().replace(".zip", ""))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("pinned")
    void theStandbyFollowsAgainAndTakesOverAtASwitch(String release) throws IOException {
        StoredPair pair = StoredPair.load(release);
        pair.sites().forEach(site -> site.ids().forEach(site::start));
        pair.sites().forEach(SimCluster::awaitHealthy);
        SimCluster standby = pair.standby();
        standby.world()
                .runUntil(
                        "both are upgraded",
                        ofSeconds(30),
                        () -> pair.sites().allMatch(site -> site.node(1).format() == Upgrade.NEWEST_FORMAT));

        standby.await(standby.client("operator").admin().standby().switchOver(ofSeconds(30), waiting -> {}));
        pair.primary().machines().forEach(SimMachine::cutPower);

        StoredCluster.check(standby);
    }

    @ParameterizedTest
    @MethodSource("pinned")
    void aloneItIsPromotedWithEveryMessage(String release) throws IOException {
        SimCluster standby = StoredPair.load(release).standby();
        standby.ids().forEach(standby::start);
        standby.awaitStatus("it has a leader", report -> report.pairing() != null && report.rootLeader() != 0);
        Weft weft = standby.client("operator");
        standby.await(weft.admin().standby().promote());
        standby.awaitHealthy();

        weft = standby.client("app");
        Publisher publisher = standby.await(weft.publisher().openAsync());
        long last = standby.await(publisher.publish("topic-0", new byte[1]));
        Reader reader = standby.await(weft.reader().fromStart().openAsync());
        List<Long> read = new ArrayList<>();
        standby.world().runUntil("all is read", ofSeconds(60), () -> {
            reader.poll(Duration.ZERO).stream().map(Message::position).forEach(read::add);
            return read.contains(last);
        });

        LongStream stored = LongStream.range(StoredCluster.TRIMMED, StoredCluster.MESSAGES);
        assertThat(read)
                .isEqualTo(
                        LongStream.concat(stored, LongStream.of(last)).boxed().toList());
    }
}
