package io.weft.testing.kafka;

import static io.weft.testing.kafka.ProducerDesk.GROUP;
import static io.weft.testing.kafka.ProducerDesk.IN;
import static io.weft.testing.kafka.ProducerDesk.send;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Internals;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransactionsAtAStandbyTest {
    private final ProducerDesk east = new ProducerDesk();
    private final ProducerDesk west = new ProducerDesk(east.cluster.standby("w", 1));
    private ProducerEpoch open;

    @BeforeEach
    void stage() {
        east.start();
        west.cluster.start();
        open = east.open("open");
        east.make(east.toGroup(), send(open, 0, "staged"), open.offset(GROUP, IN, 1));
        east.run(5_000);
        west.listen();
    }

    @Test
    void aTransactionGoesOnAfterASwitch() {
        west.await(west.weft.admin().standby().switchOver(ofSeconds(20), waiting -> {}));

        west.make(west.connect(1), send(open, 1, "later"), open.end(true));

        assertThat(west.texts()).containsExactly("staged", "later");
        assertThat(west.committed()).isEqualTo(1L);
    }

    @Test
    void theOldPrimaryTellsAGroupToTryAgain() {
        OffsetCommitRequestData commit = OnThreeListeners.commitOf(
                        IN.topic(), new JoinGroupResponseData().setGenerationId(-1), 0)
                .setGroupId(GROUP);
        int node = east.cluster.ids().stream()
                .filter(id -> east.listener(id).coordinates(GROUP))
                .findFirst()
                .orElseThrow();
        String address = east.cluster.machine(node).address();
        SimTransactions listener = new SimTransactions(
                east.cluster,
                node,
                context -> Internals.inNode(List.of(context.loop()), address).groups());
        east.run(2_000);
        SimTransactions.Connection line = listener.connect();
        assertThat(east.repeat(line, commit)).isEqualTo(Errors.NONE);
        west.await(west.weft.admin().standby().switchOver(ofSeconds(20), waiting -> {}));

        assertThat(east.errorOf(line, commit)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    }

    @Test
    void aPromotionConfirmsNoCommitThatItHasLost() {
        east.cluster.world().network().partition(east.cluster.machines(), west.cluster.machines());
        ProducerEpoch unknown = east.open("unknown");
        east.make(east.connect(1), open.end(true), send(unknown, 0, "lost"), unknown.end(true));

        west.await(west.weft.admin().standby().promote());
        west.cluster.awaitHealthy();
        west.listen();

        ProducerEpoch again = west.open("unknown");
        for (ProducerEpoch old : List.of(open, unknown)) {
            assertThat(west.errorOf(west.connect(1), old.end(true))).isEqualTo(Errors.PRODUCER_FENCED);
        }
        west.make(west.connect(1), send(again, 0, "afterwards"), again.end(true));
        assertThat(west.texts()).containsExactly("afterwards");
        assertThat(west.committed()).isEqualTo(-1L);
    }
}
