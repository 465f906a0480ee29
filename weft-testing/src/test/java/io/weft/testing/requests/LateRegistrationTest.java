package io.weft.testing.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.broker.TopicRegistration.RegisterTopics;
import io.weft.testing.archive.KeptLog;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LateRegistrationTest {
    @Test
    void aLateCopyDoesNotCreateADeletedTopicAgain() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        Tape tape = new Tape(log.cluster, () -> log.publish("t", 1));
        assertThat(tape.has(RegisterTopics.class)).isTrue();
        log.cluster.await(log.weft.admin().topics().delete("t"));
        log.world.run(Duration.ofSeconds(1));

        tape.replay(() -> assertThat(log.cluster.await(log.weft.topicsAsync())).isEmpty());

        log.publish("t", 1);
        assertThat(log.read("t")).hasSize(1);
    }
}
