package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import io.weft.testing.recovery.DamagedArchive;
import io.weft.testing.recovery.Site;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A recovery puts the lost messages that topics' files have back into the log, for readers of every kind. */
class SubstitutesTest {
    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
    private final DamagedArchive damaged = new DamagedArchive(log);
    private final AllReaders readers = new AllReaders(log, 0);

    /** What follows is not among the brokers' first batches. */
    @BeforeEach
    void beginTheLog() throws IOException {
        log.publish("plain", 1);
        damaged.restartWithout(List.of());
    }

    @Test
    void nothingIsGivenUpAlsoAfterARestoreAndATrim() throws IOException {
        log.publish("keyed", 100);
        log.publish("table", 12);
        log.world.run(ofSeconds(20));
        damaged.lose(laterBatches());

        assertThat(damaged.recover().plan().lostMessages()).isZero();

        assertThat(log.read()).isEqualTo(log.sent());
        readers.check("after the recovery", message -> false, log.sent());
        readers.publish(1);
        Site site = new Site(log.cluster);
        site.backUp("backup");
        site.wipeAll();
        site.restore("backup", 1, 2, 3);
        site.restartAll();
        log.reconnect();
        readers.check("after a restore", message -> false, log.sent());
        log.trimAll();
        readers.check("after a trim", message -> false, log.sent("audit", "keyed", "table"));
    }

    @Test
    void ofBatchesWithSeveralTopicsOnlyTheOtherMessagesAreGivenUp() throws IOException {
        for (int round = 0; round < 9; round++) {
            for (int key = 0; key < 1000; key++) {
                log.send("keyed", "key-" + key, 24);
                log.send("plain", "key-" + key, 24);
            }
            log.publish("keyed", 1);
        }
        log.world.run(ofSeconds(20));
        damaged.lose(laterBatches());

        assertThat(damaged.recover().plan().lostMessages()).isEqualTo(9000);

        List<Sent> left = Stream.concat(Stream.of(log.sent().get(0)), log.sent("keyed").stream())
                .toList();
        assertThat(log.read().equals(left))
                .as("the log has all of the kept topic")
                .isTrue();
        log.trimAll();
        assertThat(log.read("keyed").equals(log.sent("keyed")))
                .as("and so have its files")
                .isTrue();
    }

    @Test
    void theFilesAlsoMakeUpForALostEpochLog() throws IOException {
        log.world.run(ofSeconds(60));
        List<Long> earlier = damaged.segments();
        damaged.restartWithout(List.of());
        log.publish("keyed", 100);
        log.world.run(ofSeconds(60));
        List<Long> lost = new ArrayList<>(damaged.segments());
        lost.removeAll(damaged.files());
        lost.removeAll(earlier);
        lost.removeAll(laterBatches());
        damaged.lose(lost);

        assertThat(damaged.recover().plan().lostMessages()).isZero();

        assertThat(log.read()).isEqualTo(log.sent());
        readers.check("after the recovery", message -> false, log.sent());
    }

    @Test
    void aNameKeepsItsCountUntilItsMessageIsLostForGood() throws IOException {
        Publisher loader = log.cluster.await(log.weft.publisher().name("loader").openAsync());
        Sent only = new Sent(1, "keyed", "key", "the loader's only message");
        log.cluster.await(loader.publish("keyed", bytes(only.key()), bytes(only.value())));
        log.world.run(ofSeconds(20));

        for (int losses = 0; losses < 2; losses++) {
            damaged.lose(damaged.batchesOf(only));
            assertThat(damaged.recover().plan().names()).isEmpty();
            assertThat(log.read()).endsWith(only);
            assertThat(countOf("loader")).isOne();
        }
        damaged.lose(Stream.concat(damaged.batchesOf(only).stream(), damaged.files().stream())
                .toList());
        RecoveryPlan plan = damaged.recover().plan();

        assertThat(plan.lostMessages()).isOne();
        assertThat(log.read()).isEqualTo(log.sent());
        assertThat(countOf("loader")).isZero();
    }

    @Test
    void aLaterRecoveryKeepsThemWithoutTheFiles() throws IOException {
        log.publish("keyed", 12);
        log.world.run(ofSeconds(20));
        damaged.lose(laterBatches());
        damaged.recover();
        log.create("later", Map.of("compact", "true"));
        List<Long> lost = new ArrayList<>(damaged.files());
        lost.removeAll(damaged.compressedBatches());
        assertThat(lost).as("the files").isNotEmpty();
        log.publish("later", 3);
        log.world.run(ofSeconds(20));
        lost.addAll(damaged.batchesOf(log.sent("later").get(0)));
        damaged.lose(lost);

        assertThat(damaged.recover().plan().lostMessages()).isZero();

        assertThat(log.read()).isEqualTo(log.sent());
        log.trimAll();
        assertThat(log.read("keyed", "later")).isEqualTo(log.sent("keyed", "later"));
    }

    @Test
    void oneThatTheLogBeginsInsideOutlastsTheEpochLog() throws IOException {
        log.publish("keyed", 100);
        log.world.run(ofSeconds(20));
        damaged.lose(laterBatches());
        damaged.recover();
        log.weft.admin().trim(10);
        log.cluster.awaitStatus("the log is trimmed", report -> report.start() == 10);
        log.world.run(ofSeconds(60));
        List<Long> lost = new ArrayList<>(damaged.segments());
        lost.removeAll(damaged.files());
        lost.removeAll(damaged.compressedBatches());
        lost.removeAll(laterBatches());
        damaged.lose(lost);

        assertThat(damaged.recover().plan().lostMessages()).isZero();

        assertThat(log.read(log.weft.reader().from(10))).isEqualTo(log.sent().subList(10, 101));
    }

    private List<Long> laterBatches() throws IOException {
        List<Long> lost = new ArrayList<>();
        List<Sent> sent = log.sent();
        for (int each = 1; each < sent.size(); each += 1 + sent.size() / 200) {
            lost.addAll(damaged.batchesOf(sent.get(each)));
        }
        return lost.stream().distinct().toList();
    }

    private long countOf(String name) {
        return log.cluster
                .await(log.weft.publisher().name(name).acceptRepeats(true).openAsync())
                .orderedBefore();
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
