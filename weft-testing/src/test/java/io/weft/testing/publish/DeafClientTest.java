package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client that goes on sending, and does not read what the broker answers. */
class DeafClientTest {
    private static final int QUESTIONS_A_MS = 200;

    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Loop loop = cluster.clientMachine("deaf").newLoop();
    private Connection connection;
    private long asked;
    private long answered;

    @Test
    void theBrokerStopsReadingFromItUntilItListensAndServesTheOthers() {
        Sender other = Sender.open(cluster, cluster.client("app").publisher());
        loop.execute(this::connect);

        cluster.world().runUntil("it is pushed back", ofSeconds(10), () -> asked > 0 && !connection.isWritable());
        long askedWhenStopped = asked;
        other.sendFor(ofSeconds(1), 200);
        cluster.world().run(ofSeconds(2));

        assertThat(asked).isEqualTo(askedWhenStopped);
        assertThat(cluster.metric("weft.broker.ring.use")).isZero();
        assertThat(Sender.takeP99Ns(List.of(other))).isLessThan(ofMillis(20).toNanos());
        Sender.assertAllOrdered(cluster, List.of(other));

        loop.execute(() -> connection.setReading(true));
        cluster.world().runUntil("it is served again", ofSeconds(10), () -> answered > askedWhenStopped);
    }

    private void connect() {
        Routes routes = new Routes()
                .onFrame(
                        FrameType.OUTCOMES, (session, body) -> answered += body.readableBytes() / BrokerOutcomes.BYTES);
        connection = Session.connect(loop, new Endpoint(cluster.machine(1).address(), Service.BROKER), routes)
                .connection();
        connection.setReading(false);
        loop.every(1_000_000, this::ask);
    }

    private void ask() {
        if (connection.isWritable()) {
            ByteBuf frame = connection.frame(FrameType.BATCHES, QUESTIONS_A_MS * Submissions.QUESTION_BYTES);
            for (int i = 0; i < QUESTIONS_A_MS; i++) {
                Submissions.writeQuestion(frame, Submissions.ASK, 0, (1L << 40) + asked++, 0, 1);
            }
            connection.send(frame);
        }
    }
}
