package io.weft.testing.read;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Bounds;
import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.protocol.wire.Failure;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a reader does when its start is gone, the cluster is silent, or its client is closed. */
class ReaderTroubleTest {
    private final Scene scene = new Scene(1, 0).start();

    @Test
    void aGroupsStartCountsOnlyIfItIsNewAlsoOnceThatHasBeenTrimmed() {
        scene.publish(100);
        App first = scene.app("first", reader -> reader.group("g").from(3));
        scene.awaitEnd(first);
        scene.cluster.await(first.reader.commitAsync());
        scene.cluster.await(first.close());
        long committed = scene.end();
        scene.cluster.await(scene.cluster.client("admin").admin().trim(50));
        scene.publish(100);

        App again = scene.app("again", reader -> reader.group("g").from(3));
        scene.assertRead(again, committed, sent -> true);
        scene.cluster.await(again.close());
        scene.assertRead(scene.app("far", reader -> reader.group("g").from(1_000_000)), committed, sent -> true);

        assertThatThrownBy(() -> scene.app("new", reader -> reader.group("new").from(3)))
                .hasCauseInstanceOf(TrimmedException.class);
        assertThatThrownBy(() -> scene.app("new", reader -> reader.group("new").from(1_000_000)))
                .hasMessageContaining("past the end");
        assertThat(scene.cluster.await(scene.cluster.client("admin").groups().listAsync()))
                .containsExactly("g");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 40})
    void aSeekStallsForAsLongAsItWasAllowed(int seconds) {
        scene.publish(100);
        App app = scene.app("app", reader -> reader.stallTimeout(ofSeconds(seconds)));
        scene.awaitEnd(app);
        cutOff(app.machine);

        app.reader.seek(0);

        scene.run(seconds * 1000L - 500);
        assertThat(app.failure).isNull();
        scene.run(1500);
        assertThat(app.failure.code()).isEqualTo(Failure.Code.UNREACHABLE);
        scene.cluster.world().network().heal();
        app.messages.clear();
        app.reader.seek(app.reader.position());
        scene.assertReadAll(app);
    }

    @Test
    void aStandbyAndAMemberWithMessagesInHandStallToo() {
        scene.publish(100);
        App active = scene.app("active", reader -> reader.group("g").stallTimeout(ofSeconds(8)))
                .polling(false);
        App standby = scene.app("standby", reader -> reader.group("g").stallTimeout(ofSeconds(8)));
        scene.run(20_000);
        assertThat(standby.failure).isNull();

        cutOff(active.machine);
        cutOff(standby.machine);
        scene.run(6_000);
        active.polling(true);
        scene.run(4_000);

        assertThat(List.of(active, standby))
                .allSatisfy(app -> assertThat(app.failure).hasMessageContaining("weft status"));
        scene.cluster.world().network().heal();
        scene.runUntil("the standby has recovered", () -> standby.failure == null);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void closingAClientEndsItsReadersAndQuestionsAtOnce() {
        scene.publish(100);
        Weft weft = scene.cluster.client("app");
        Reader reader = scene.cluster.await(weft.reader().openAsync());
        SimMachine machine = scene.cluster.clientMachine("app");
        cutOff(machine);
        reader.seek(5);
        CompletableFuture<Bounds> question = weft.log().boundsAsync();
        scene.run(2_000);

        scene.cluster.await(weft.closeAsync());

        assertThat(question).isCompletedExceptionally();
        scene.cluster.machines().forEach(SimMachine::kill);
        scene.cluster.clientMachine("publishers").kill();
        scene.run(20_000);
        long events = scene.cluster.world().eventCount();
        scene.run(20_000);
        assertThat(scene.cluster.world().eventCount()).isEqualTo(events);
    }

    private void cutOff(SimMachine machine) {
        scene.cluster.world().network().partition(List.of(machine), scene.cluster.machines());
    }
}
