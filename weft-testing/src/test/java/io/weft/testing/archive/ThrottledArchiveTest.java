package io.weft.testing.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.testing.cluster.NamedUser;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of the archive under a user's read.rate. Times are simulated. */
class ThrottledArchiveTest {
    private final KeptLog log = new KeptLog(new SimCluster(1, 1));
    private Weft slow;

    @BeforeEach
    void archiveLargeMessages() {
        log.create("scans", KeptLog.FOR_EVER);
        IntStream.range(0, 4).forEach(i -> log.send("scans", "key", 900_000));
        log.flush();
        log.trimAll();
        log.cluster.clientMachine("slow").actAs(new NamedUser("slow").addTo(log.cluster, Map.of("read.rate", "60KB")));
        log.world.run(ofSeconds(2));
        slow = log.cluster.client("slow");
    }

    @Test
    void waitingForTheQuotaIsNoStall() {
        assertThatCode(() -> assertThat(log.read(slow.reader().topics("scans").stallTimeout(ofSeconds(10)))
                                .size())
                        .isEqualTo(4))
                .doesNotThrowAnyException();
    }

    @Test
    void readersThatWaitDoNotAllGoAtOnce() {
        List<Reader> readers =
                Stream.generate(() -> slow.reader().topics("scans").openAsync()).limit(20).toList().stream()
                        .map(log.cluster::await)
                        .toList();

        log.world.run(ofSeconds(60));

        assertThat(readers.stream()
                        .mapToInt(reader -> reader.poll(Duration.ZERO).size())
                        .sum())
                .isBetween(3, 8);
    }
}
