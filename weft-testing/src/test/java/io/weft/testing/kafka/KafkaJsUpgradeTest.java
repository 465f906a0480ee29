package io.weft.testing.kafka;

import static java.time.Duration.ofMillis;
import static org.apache.kafka.common.protocol.ApiKeys.METADATA;
import static org.apache.kafka.common.protocol.ApiKeys.PRODUCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.common.Software;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimListener.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A kafkajs that still has the leaders from before an upgrade. It drops a failed part of a send if its home has acknowledged another. */
class KafkaJsUpgradeTest {
    private static final long NO_ID = -1;
    private static final long ID = 7;

    private final SimCluster cluster = new SimCluster(1, 1)
            .set(1, "kafka.port", "9092")
            .set(2, "kafka.port", "9092")
            .start();
    private SimListener home;
    private SimListener other;

    @BeforeEach
    void startListeners() {
        cluster.await(cluster.client("operator").admin().topics().create("t", 2, Map.of()));
        SimListener one = new SimListener(cluster, 1);
        SimListener two = new SimListener(cluster, 2);
        home = one.listeners.isHome() ? one : two;
        other = home == one ? two : one;
    }

    @ParameterizedTest
    @ValueSource(longs = {NO_ID, ID})
    void theHomeAcknowledgesNothingUntilTheClientHasHadToFetchMetadata(long id) {
        endUpgrade(15_000);
        Connection toHome = id == NO_ID ? home.connect(Software.PERHAPS_KAFKAJS) : reconnectToHome();

        assertThat(send(toHome, 0, id, 0, "a")).isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(home.values("t")).isEmpty();
        backOff();
        assertThat(send(toHome, 0, id, 0, "a")).isInstanceOf(Long.class);
    }

    /** If the home has died, this listener may be the next, so it must not have acknowledged its part either. */
    @Test
    void anotherListenerStoresItsPartAndTheRetryAtHomeDoesNotRepeatIt() {
        endUpgrade(15_000);
        Connection toHome = reconnectToHome();
        send(toHome, 0, ID, 0, "a");

        assertThat(send(other.connect(Software.PERHAPS_KAFKAJS), 1, ID, 0, "b")).isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(home.values("t")).containsExactly("b");
        assertThat(send(toHome, 1, ID, 0, "b")).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
        assertThat(toHome.retired).isFalse();
        assertThat(home.values("t")).containsExactly("b");
    }

    @Test
    void norIfTheRetryIsTheFirstRequestSinceTheClose() {
        endUpgrade(15_000);
        Connection toHome = reconnectToHome();
        send(other.connect(Software.PERHAPS_KAFKAJS), 1, ID, 0, "b");

        send(toHome, 1, ID, 0, "b");
        backOff();

        assertThat(send(toHome, 1, ID, 0, "b")).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
        assertThat(home.values("t")).containsExactly("b");
    }

    @ParameterizedTest
    @ValueSource(longs = {NO_ID, ID})
    void aBusyClientsOtherListenerRefusesNothingAsTheUpgradeEnds(long id) {
        other.format = 2;
        int led = other.listeners.leads("t", 0, 2) ? 0 : 1;
        Connection busy = other.connect(Software.PERHAPS_KAFKAJS);
        assertThat(send(busy, led, id, 0, "a")).isInstanceOf(Long.class);

        endUpgrade(0);

        // The listener has yet to hear that the log has grown.
        assertThat(cluster.await(busy.appendAsync("t", led, KafkaJsTest.batchOf(id, 1, "b"))))
                .isInstanceOf(Long.class);
        assertThat(send(busy, 1 - led, id, 0, "c")).isInstanceOf(Long.class);
    }

    @Test
    void otherClientsAreNotDisturbed() {
        endUpgrade(15_000);

        assertThat(send(home.connect(Software.JAVA), 0, ID, 0, "a")).isInstanceOf(Long.class);
    }

    /** After a close kafkajs begins no send until it has new metadata, however long that takes. An error does not stop it. */
    @ParameterizedTest
    @ValueSource(longs = {NO_ID, ID})
    void theHomeClosesTheConnectionOfAClientFromBeforeTheEndOnceHoweverLateItSends(long id) {
        home.format = 2;
        Connection old = home.connect(Software.PERHAPS_KAFKAJS);
        endUpgrade(Duration.ofHours(2).toMillis());

        send(old, 0, id, 0, "a");

        assertThat(old.closed).isTrue();
        assertThat(home.values("t")).isEmpty();
        assertThat(send(home.connect(Software.PERHAPS_KAFKAJS), 0, id, 0, "a")).isInstanceOf(Long.class);
    }

    @Test
    void soItDoesWithAnIdempotentOneThatConnectsOnlyAfterwards() {
        endUpgrade(15_000);
        Connection toHome = home.connect(Software.PERHAPS_KAFKAJS);

        send(toHome, 0, ID, 0, "a");

        assertThat(toHome.closed).isTrue();
    }

    /** It may be the client's seed, which would be the same broker after new metadata, with all that it has acknowledged. */
    @Test
    void andWithAnyThatHasBeenConnectedToNodeOneBefore() {
        endUpgrade(15_000);
        Connection again = home.connect(Software.PERHAPS_KAFKAJS).asking(PRODUCE, 3);
        Connection afresh = home.connect(Software.PERHAPS_KAFKAJS).asking(PRODUCE, 0);

        send(again, 0, NO_ID, 0, "a");
        send(afresh, 0, NO_ID, 0, "a");
        backOff();
        send(afresh.asking(PRODUCE, 1), 0, NO_ID, 0, "a");

        assertThat(again.closed).isTrue();
        assertThat(afresh.closed).isFalse();
        assertThat(home.values("t")).containsExactly("a");
    }

    @Test
    void butNotLongAfterTheUpgrade() {
        endUpgrade(Duration.ofHours(2).toMillis());

        assertThat(send(home.connect(Software.PERHAPS_KAFKAJS).asking(PRODUCE, 3), 0, NO_ID, 0, "a"))
                .isInstanceOf(Long.class);
    }

    /** A failover has used three attempts, so kafkajs pauses for 2.4 s. */
    @Test
    void aRetryAfterALongPauseIsAnsweredOnTheFirstConnectionToABroker() {
        endUpgrade(25_000);
        Connection toHome = home.connect(Software.PERHAPS_KAFKAJS).asking(PRODUCE, 0);
        assertThat(send(toHome, 0, NO_ID, 0, "a")).isEqualTo(Errors.REQUEST_TIMED_OUT);
        cluster.world().run(ofMillis(2_400));

        assertThat(send(toHome, 0, NO_ID, 0, "a")).isInstanceOf(Long.class);
    }

    @Test
    void soIsThatOfAnIdempotentProducerThatTheHomeHasDisconnected() {
        endUpgrade(25_000);
        Connection toHome = reconnectToHome().asking(PRODUCE, 3);
        assertThat(send(toHome, 0, ID, 0, "a")).isEqualTo(Errors.REQUEST_TIMED_OUT);
        cluster.world().run(ofMillis(4_800));

        assertThat(send(toHome, 0, ID, 0, "a")).isInstanceOf(Long.class);
    }

    /** A later connection may be its seed's, and the retry may have waited in vain for metadata. */
    @Test
    void otherwiseItIsAnsweredOnceTheClientHasFetchedMetadataThere() {
        endUpgrade(25_000);
        Connection again = other.connect(Software.PERHAPS_KAFKAJS).asking(PRODUCE, 3);
        send(again, 0, NO_ID, 0, "a");
        cluster.world().run(ofMillis(2_400));
        assertThat(send(again, 0, NO_ID, 0, "a")).isEqualTo(Errors.REQUEST_TIMED_OUT);

        again.asking(METADATA, 5);
        cluster.world().run(ofMillis(4_800));

        assertThat(send(again, 0, NO_ID, 0, "a")).isInstanceOf(Long.class);
    }

    /**
     * A client without idempotence connects only after the end, so nothing tells it from one with new metadata. It has asked a listener
     * that hangs for metadata, and sends more meanwhile. That looks like the retry. The send loses a part if a close elsewhere makes
     * this broker the client's seed.
     */
    @Test
    @ExpectedToFail("fix7-kafkajs-loses-after-upgrade")
    void theHomeDoesNotAcknowledgeAPartOfASendThatIsMadeWhileTheFetchOfMetadataHangs() {
        endUpgrade(15_000);
        Connection toHome = home.connect(Software.PERHAPS_KAFKAJS);
        send(toHome, 0, NO_ID, 0, "a");
        backOff();

        assertThat(send(toHome, 0, NO_ID, 0, "b")).isEqualTo(Errors.REQUEST_TIMED_OUT);
    }

    /** The home closes an idempotent producer's first connection. */
    private Connection reconnectToHome() {
        send(home.connect(Software.PERHAPS_KAFKAJS), 0, ID, 0, "a");
        return home.connect(Software.PERHAPS_KAFKAJS);
    }

    private void endUpgrade(long agoMs) {
        for (SimListener listener : List.of(home, other)) {
            listener.format = 3;
            listener.upgradeEndedMs = listener.wallMs() - agoMs;
        }
    }

    private void backOff() {
        cluster.world().run(ofMillis(240));
    }

    private static Object send(Connection connection, int partition, long id, int sequence, String value) {
        return connection.append("t", partition, KafkaJsTest.batchOf(id, sequence, value));
    }
}
