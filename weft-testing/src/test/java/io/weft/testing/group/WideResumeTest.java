package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Message;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader of more topics than a node can count at once is told only of its own losses too. */
class WideResumeTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTrimOfAnotherSharesMessagesIsNoLoss(boolean named) {
        SimCluster cluster = KeptLog.clusterOf(1, false);
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.LAG_QUESTIONS, 8 << 10));
        KeptLog log = new KeptLog(cluster);
        List<String> topics =
                IntStream.range(10, 40).mapToObj(number -> "t" + number).toList();
        topics.forEach(topic -> log.create(topic, Map.of()));
        log.publish("t39", 1);
        log.trimAll();
        int own = Message.slotOf("key-0".getBytes(StandardCharsets.UTF_8)) % 2;
        ReaderBuilder reader =
                log.weft.reader().topics(named ? topics : List.of()).from(0);

        assertThat(log.read(reader.keyShare(1 - own, 2))).isEmpty();
        assertThatThrownBy(() -> log.read(reader.keyShare(own, 2))).hasCauseInstanceOf(TrimmedException.class);
    }
}
