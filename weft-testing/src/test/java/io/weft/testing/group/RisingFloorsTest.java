package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reader in the archive gets all that one topic keeps, while another's floor rises. */
class RisingFloorsTest extends OnKeptLog {
    private List<Long> kept;

    @BeforeEach
    void fillTheArchive() {
        log.create("kept", KeptLog.FOR_EVER);
        log.create("short", KeptLog.FOR_EVER);
        kept = publish("kept", 2000);
        log.trimAll();
    }

    @Test
    void aMemberWhoseLeaseHasLapsedIsToldOnlyAfterWhatItHasFetched() {
        publish("short", 1);
        List<Long> got = new ArrayList<>(consume(member("kept", "short"), 1).positions());
        Weft far = log.cluster.client("far");
        SimMachine machine = log.cluster.clientMachine("far");
        Reader reader = open(far.reader().topics("kept", "short").group("g"));
        log.world.network().slow(machine, Duration.ofMillis(200));
        got.addAll(take(reader, 1).positions());
        assertThat(got).hasSize(2);
        hideAll("short");
        run(5);
        log.cluster.machines().forEach(SimMachine::pause);
        run(6);

        int tellings = goOn(reader, got, 1);
        log.cluster.machines().forEach(SimMachine::resume);
        tellings += goOn(reader, got, 15);

        assertThat(tellings).isPositive();
        assertThat(kept.stream().filter(each -> !got.contains(each)).count())
                .as("skipped")
                .isZero();
    }

    @Test
    void oneThatSeeksAtOnceGetsOn() {
        Reader reader = open(reader("kept", "short").from(0));

        assertThat(amidLosses(reader, reader::seek)).isEqualTo(kept);
    }

    @Test
    void soDoesALateSeekToWhatIsKept() {
        Reader reader = open(reader("kept", "short").from(0));

        assertThat(amidLosses(reader, start -> {
                    loseOne();
                    reader.seekToKept(start);
                }))
                .isEqualTo(kept);
    }

    @Test
    void andALateSeek() {
        Reader reader = open(reader("kept", "short").from(0));

        assertThat(amidLosses(reader, start -> {
                    loseOne();
                    reader.seek(start);
                }))
                .isEqualTo(kept);
    }

    /** Returns how often it was told of a loss. */
    private int goOn(Reader reader, List<Long> got, int rounds) {
        int tellings = 0;
        for (int round = 0; round < rounds; round++) {
            Got some = take(reader);
            got.addAll(some.positions());
            if (some.told() != null) {
                tellings++;
                reader.seek(some.told().start());
            }
        }
        return tellings;
    }

    /** It loses a further message after each of its turns, and has a first loss before it has fetched anything. */
    private List<Long> amidLosses(Reader reader, LongConsumer accept) {
        reader.freeBuffers();
        List<Long> got = new ArrayList<>();
        for (int round = 0; round < 10 && got.size() < kept.size(); round++) {
            loseOne();
            Got some = take(reader, kept.size() - got.size());
            got.addAll(some.positions());
            if (some.told() != null) {
                accept.accept(some.told().start());
                run(1);
            }
        }
        return got;
    }

    private void loseOne() {
        publish("short", 1);
        hideAll("short");
        run(1);
    }
}
