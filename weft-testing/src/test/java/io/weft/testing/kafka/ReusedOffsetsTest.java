package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.kafka.SimFetching.Seen;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A renumbering gives a record the offset that a later one had. Then the earlier record is deleted, and the later one kept. */
class ReusedOffsetsTest extends OnRenumberedLog {
    private static final int LOST = 40;
    private static final int FIRST_KEPT = 60;
    private static final int COMMITTED = 70;

    private List<Seen> before;
    private List<Seen> after;

    @BeforeEach
    void commitThenRenumberThenDelete() {
        start();
        create(COPIED_SOON);
        log.publish("other", 30);
        log.publish("t", 100);
        log.world.run(ofSeconds(15));
        before = consume(0);
        commit(PARTITION, before.get(COMMITTED).offset());
        cluster.await(log.weft.admin().forceTrim(10));
        after = consume(0);
        cluster.await(listener.deleteRecords(PARTITION, after.get(FIRST_KEPT).offset()));
        log.trimAll();
    }

    @Test
    void aConsumerThatHasLostRecordsAndOneThatHasNotHoldTheSameNumber() {
        assertThat(after.get(LOST).offset()).isEqualTo(before.get(COMMITTED).offset());
        assertThat(consume(after.get(FIRST_KEPT).offset()))
                .extracting(Seen::position)
                .isEqualTo(positions().subList(FIRST_KEPT, 100));
    }

    @Test
    void aGroupThatCommittedBeforeTheRenumberingSkipsNothing() {
        assertThat(consume(cluster.await(listener.committed("g", PARTITION))))
                .extracting(Seen::position)
                .containsAll(positions().subList(COMMITTED, 100));
    }

    @Test
    void norDoesAConsumerThatHasNotCommitted() {
        assertStopsUntilItSeeks(before.get(COMMITTED).offset(), FIRST_KEPT);
    }
}
