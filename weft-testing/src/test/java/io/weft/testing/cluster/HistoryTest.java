package io.weft.testing.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Internals;
import io.weft.client.Message;
import io.weft.client.OutcomeUnknownException;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.core.host.Host;
import io.weft.core.host.Settings;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Failure;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients that outlive their cluster's history. */
class HistoryTest {
    private final SimCluster cluster = new SimCluster(21, 1).start();
    private final List<SimDisk.Backup> backups = new ArrayList<>();

    enum Ending {
        REPLACED,
        RECOVERED
    }

    @ParameterizedTest
    @EnumSource
    void everyKindOfClientFailsWithTheCause(Ending ending) {
        Weft weft = cluster.client("survivor");
        Weft idle = cluster.client("idle");
        String before = cluster.await(idle.historyAsync());
        Publisher named = cluster.await(weft.publisher().name("n").openAsync());
        Publisher unnamed = cluster.await(weft.publisher().openAsync());
        List<Reader> readers = Stream.of(
                        weft.reader(), weft.reader().topics("t"), weft.reader().group("g"))
                .map(builder -> cluster.await(builder.openAsync()))
                .toList();
        backUp();
        cluster.await(send(named, "old1"));
        cluster.await(send(unnamed, "old2"));
        readers.forEach(reader -> assertThat(read(reader, 2)).containsExactly("old1", "old2"));

        end(ending);
        Weft fresh = cluster.client("fresh");
        Publisher successor = cluster.await(fresh.publisher().name("n").openAsync());
        List.of("new1", "new2", "new3").forEach(text -> cluster.await(send(successor, text)));

        assertThat(cluster.await(fresh.historyAsync())).isNotEqualTo(before);
        assertEnded(() -> cluster.await(send(named, "late")));
        assertEnded(() -> cluster.await(send(unnamed, "late")));
        readers.forEach(reader -> assertEnded(() -> read(reader, 1)));
        assertEnded(() -> cluster.await(readers.get(2).commitAsync()));
        assertEnded(() -> cluster.await(weft.log().boundsAsync()));
        assertEnded(() -> cluster.await(idle.admin().trim(3)));
        assertEnded(() -> cluster.await(idle.groups().listAsync()));
        assertEnded(() -> cluster.await(idle.publisher().name("n").openAsync()));
        assertThat(cluster.withoutHoles(cluster.await(send(successor, "new4")))).isEqualTo(3);
        assertThat(read(cluster.await(fresh.reader().openAsync()), 4)).containsExactly("new1", "new2", "new3", "new4");
    }

    /** A client that names no history in its greeting is what release 0.1 has. */
    @ParameterizedTest
    @EnumSource
    void aClientThatNamesNoHistoryIsNeverAcknowledgedFalsely(Ending ending) {
        Weft unbound = Internals.inNode(
                List.of(cluster.clientMachine("old").newLoop()),
                cluster.machine(1).address());
        backUp();
        Publisher old = cluster.await(unbound.publisher().name("n").openAsync());
        cluster.await(send(old, "old1"));

        end(ending);
        Weft fresh = cluster.client("fresh");
        Publisher successor = cluster.await(fresh.publisher().name("n").openAsync());
        cluster.await(send(successor, "new1"));

        assertThatThrownBy(() -> cluster.await(send(old, "old2"))).hasCauseInstanceOf(OutcomeUnknownException.class);
        assertThat(cluster.withoutHoles(cluster.await(send(successor, "new2")))).isEqualTo(1);
        assertThat(read(cluster.await(fresh.reader().openAsync()), 2)).containsExactly("new1", "new2");
    }

    @Test
    void aRecoveryEndsEvenThePublishersThatItKept() {
        Weft unbound = Internals.inNode(
                List.of(cluster.clientMachine("old").newLoop()),
                cluster.machine(1).address());
        Publisher old = cluster.await(unbound.publisher().name("n").openAsync());
        cluster.await(send(old, "kept"));
        backUp();
        end(Ending.RECOVERED);

        assertThatThrownBy(() -> cluster.await(send(old, "late"))).hasCauseInstanceOf(OutcomeUnknownException.class);
        assertThat(cluster.await(cluster.client("fresh").publisher().name("n").openAsync())
                        .orderedBefore())
                .isOne();
    }

    @Test
    void aHistoryOutlastsRestartsAndAStrangerAtOneAddress() {
        Weft weft = cluster.client("survivor");
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        String before = cluster.await(weft.historyAsync());
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.machine(1).kill();
        SimHost stranger = cluster.machine(1).start(new Settings(Map.of()));
        stranger.historyGate().enter(new History(7, 0), 0);
        for (Service service : List.of(Service.FRONT, Service.BROKER)) {
            stranger.serve(service, List.of(new Host.Lane(stranger.newLoop("stranger"), new Routes())));
        }

        for (int i = 0; i < 5; i++) {
            assertThat(cluster.await(send(publisher, "on"))).isEqualTo(i);
            cluster.world().run(ofSeconds(1));
        }
        assertThat(cluster.await(
                        Internals.on(List.of(cluster.clientMachine("fresh").newLoop()), List.of("n2:7400"))
                                .historyAsync()))
                .isEqualTo(before);
    }

    @Test
    void aVoterThatRanThroughTheOutageMustBeRestartedBeforeARecovery() {
        cluster.machine(3).kill();
        cluster.machine(2).kill();
        cluster.start(2);
        cluster.world().run(ofSeconds(2));

        assertThatThrownBy(
                        () -> cluster.await(cluster.client("operator").admin().recover()))
                .hasMessageContaining("[n1:7400]")
                .hasMessageContaining("restart them");
    }

    private void backUp() {
        cluster.machines().forEach(machine -> backups.add(machine.disk().backUp()));
    }

    /** A recovery goes on from the backup, since the one voter that knows better stays away. */
    private void end(Ending ending) {
        cluster.machines().forEach(SimMachine::kill);
        if (ending == Ending.REPLACED) {
            cluster.machines().forEach(machine -> machine.disk().wipe());
            cluster.start();
            return;
        }
        for (int node = 1; node <= 2; node++) {
            cluster.machine(node).disk().restore(backups.get(node - 1));
            cluster.start(node);
        }
        cluster.world().run(ofSeconds(2));
        cluster.await(cluster.client("operator").admin().recover());
        cluster.awaitStatus("it has recovered", Status.Report::ready);
    }

    private static void assertEnded(Runnable call) {
        assertThatThrownBy(call::run).satisfies(thrown -> {
            WeftException failure =
                    (WeftException) (thrown instanceof CompletionException ? thrown.getCause() : thrown);
            assertThat(failure.code()).isEqualTo(Failure.Code.OTHER_HISTORY);
            assertThat(failure).hasMessageContaining("replaced or recovered");
        });
    }

    private static CompletableFuture<Long> send(Publisher publisher, String text) {
        return publisher.publish("t", text.getBytes(UTF_8), text.getBytes(UTF_8));
    }

    private List<String> read(Reader reader, int count) {
        List<String> texts = new ArrayList<>();
        for (int polls = 0; polls < 500 && texts.size() < count; polls++) {
            cluster.world().run(Duration.ofMillis(20));
            for (Message message : reader.poll(Duration.ZERO)) {
                texts.add(new String(Objects.requireNonNull(message.value()), UTF_8));
            }
        }
        return texts;
    }
}
