package io.weft.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weft.cli.bench.MemoryDriver.Flaw;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the benchmark against a log that misbehaves. The assertions on time are lower bounds that follow from the
 * schedule, so a slow machine cannot break them.
 */
class BenchTest {
    private static final Workload SMALL = Workload.defaults()
            .with("publishers", 5)
            .with("threads", 1)
            .with("rate", 4000)
            .with("batch", 4)
            .with("size", 101)
            .with("warmup", 0)
            .with("seconds", 1);

    private static Result run(Flaw flaw, Workload workload) {
        return new Bench(unused -> new MemoryDriver(flaw)).run(workload);
    }

    @Test
    void anUntidyWorkloadIsAllAccountedFor() throws IOException {
        MemoryDriver driver = new MemoryDriver(Flaw.NONE);
        Result result = new Bench(unused -> driver)
                .run(SMALL.with("size", "32:5, 1KiB:2, 9000:1")
                        .with("keys", 100)
                        .with("topics", 4)
                        .with("read-topics", 2)
                        .with("readers", 2)
                        .with("read", "shares")
                        .with("members", 3)
                        .with("burst-factor", 5)
                        .with("churn", 50));
        assertThat(result.violationExamples()).isEmpty();
        assertThat(result.isComplete()).isTrue();
        assertThat(result.messages().acknowledged()).isEqualTo(4000);
        assertThat(result.messages().acknowledgedAndRead()).isEqualTo(4000);
        assertThat(result.messages().delivered()).isEqualTo(4000);
        assertThat(result.timeline().stream().mapToLong(Result.Second::acked).sum())
                .isEqualTo(4000);
        assertThat(driver.opened).isGreaterThan(5);

        Result copy = Results.JSON.readValue(Results.JSON.writeValueAsString(result), Result.class);
        Result twice = Results.merge(List.of(result, copy));
        assertThat(twice.ackedPerS()).isEqualTo(2 * result.ackedPerS());
        assertThat(twice.ackMs().max()).isEqualTo(result.ackMs().max());
        assertThat(twice.histogram("ack_us").getTotalCount()).isEqualTo(8000);
    }

    @Test
    void publishersThatWaitForRoomSendOneBatchEachInTurn() {
        MemoryDriver driver = new MemoryDriver(Flaw.STALLS_AND_ANSWERS_IN_WAVES);

        Result result = new Bench(unused -> driver).run(SMALL.with("in-flight", "14KiB"));

        assertThat(result.messages().acknowledgedAndRead()).isEqualTo(4000);
        assertThat(driver.senders.subList(150, 155)).doesNotHaveDuplicates();
    }

    @Test
    void aRunInStepAsksForItsTimeOnceItsPublishersAreOpen() {
        MemoryDriver driver = new MemoryDriver(Flaw.NONE);
        AtomicLong givenMs = new AtomicLong();
        Result result = new Bench(unused -> driver)
                .startWhen(() -> {
                    assertThat(driver.opened).isEqualTo(SMALL.get(Workload.PUBLISHERS));
                    givenMs.set(System.currentTimeMillis() + 1000);
                    return Instant.ofEpochMilli(givenMs.get());
                })
                .run(SMALL);
        assertThat(result.measuredFromMs()).isBetween(givenMs.get() - 500, givenMs.get() + 500);
    }

    @Test
    void batchesAndSingleMessagesReachGroupsOfSeveralSizes() {
        Result result = run(
                Flaw.NONE,
                SMALL.with("batching", 1)
                        .with("keys", 100)
                        .with("readers", 3)
                        .with("read", "shares")
                        .with("members", "1, 4"));
        assertThat(result.violationExamples()).isEmpty();
        assertThat(result.isComplete()).isTrue();
        assertThat(result.messages().acknowledged())
                .isEqualTo((long) result.offeredPerS())
                .isBetween(3700L, 4300L);
        assertThat(result.messages().delivered())
                .isEqualTo(3 * result.messages().acknowledged());
    }

    @Test
    void readersShareManyTopicsOfCompressibleValues() {
        Workload halves = SMALL.with("topics", 2048)
                .with("read-topics", 1024)
                .with("readers", 2)
                .with("compressible", 50);

        Result result = run(Flaw.NONE, halves);

        assertThat(result.violationExamples()).isEmpty();
        assertThat(result.messages().acknowledgedAndRead()).isEqualTo(4000);
        assertThat(result.messages().delivered()).isEqualTo(4000);
        assertThat(run(Flaw.FLIPS_A_BIT, halves).violationExamples())
                .anyMatch(text -> text.startsWith("bytes-unchanged"));
    }

    @Test
    void membersCrashInTurnAndOnlyTheOtherGroupsAreTimed() {
        MemoryDriver driver = new MemoryDriver(Flaw.NONE);

        Result result = new Bench(unused -> driver)
                .run(SMALL.withAll("readers=3 read=shared members=2 crashing-readers=2 seconds=3"));

        assertThat(driver.crashed).containsExactlyInAnyOrder("0.0", "1.0", "0.1");
        assertThat(result.violationExamples()).isEmpty();
        assertThat(result.histogram("delivery_us").getTotalCount()).isEqualTo(12_000);
    }

    @Test
    void aLateReaderThatGetsNothingIsSeenToFallBehind() {
        Result result = run(Flaw.STOPS_DELIVERING, SMALL.withAll("late-readers=1 warmup=1 drain=1"));

        assertThat(result.timeline().stream()
                        .mapToDouble(Result.Second::lateBehindMs)
                        .max()
                        .orElseThrow())
                .isGreaterThanOrEqualTo(2000);
    }

    @ParameterizedTest
    @CsvSource({"true, true, true", "true, false, false", "false, true, false"})
    void anotherProcessIsTimedOnlyIfBothHaveOneClock(boolean publisher, boolean reader, boolean timed) {
        MemoryDriver log = new MemoryDriver(Flaw.NONE);
        new Bench(unused -> log).run(SMALL.with("readers", 0).with("one-clock", publisher));

        Result result = new Bench(unused -> log).run(SMALL.with("publishers", 0).with("one-clock", reader));

        assertThat(result.messages().delivered()).isEqualTo(4000);
        assertThat(result.timeline().stream().anyMatch(second -> second.deliveryP99Ms() > 0))
                .isEqualTo(timed);
    }

    @Test
    void wrongAnswersAreViolations() {
        assertThat(run(Flaw.FLIPS_A_BIT, SMALL).violationExamples())
                .anyMatch(text -> text.startsWith("bytes-unchanged"));
        assertThat(run(Flaw.ORDERS_TWICE, SMALL).violationExamples()).anyMatch(text -> text.startsWith("exactly-once"));
        assertThat(run(Flaw.HIDES_A_MESSAGE, SMALL).violationExamples()).anyMatch(text -> text.startsWith("no-gaps"));
    }

    @Test
    void theHistoryOfAViolationIsKept() throws IOException {
        List<Path> kept = new ArrayList<>();
        for (Flaw flaw : List.of(Flaw.NONE, Flaw.ORDERS_TWICE)) {
            new Bench(unused -> new MemoryDriver(flaw)).keepIfBroken(kept::add).run(SMALL);
        }

        assertThat(kept).singleElement().satisfies(file -> assertThat(file).isNotEmptyFile());
        Files.delete(kept.get(0));
    }

    @Test
    void aPublisherThatEndsIsReplaced() {
        MemoryDriver driver = new MemoryDriver(Flaw.ENDS_A_PUBLISHER);
        Result result = new Bench(unused -> driver).run(SMALL);
        assertThat(result.violationExamples()).isEmpty();
        assertThat(driver.opened).isEqualTo(6);
        assertThat(result.messages().unknown()).isPositive();
        assertThat(result.messages().acknowledged() + result.messages().unknown())
                .isEqualTo(4000);
    }

    @Test
    void loadThatIsRefusedIsStillTimed() {
        Result result = run(Flaw.REFUSES_EVERYTHING, SMALL.with("drain", 1));
        assertThat(result.messages().unsent())
                .isEqualTo(4000 - result.messages().acknowledged());
        assertThat(result.histogram("ack_us").getTotalCount()).isEqualTo(4000);
        assertThat(result.ackMs().p50()).isGreaterThan(1000);
        assertThat(result.longestStallMs()).isGreaterThan(1000);
        assertThat(result.isComplete()).isFalse();
    }

    @Test
    void loadThatIsNeverAnsweredIsStillTimed() {
        Result result = run(Flaw.NEVER_ANSWERS, SMALL.with("drain", 1));
        assertThat(result.messages().unanswered()).isPositive();
        assertThat(result.ackMs().p50()).isGreaterThan(1000);
        assertThat(result.violations()).isZero();
    }

    @Test
    void aReaderThatIsStuckIsStillTimed() {
        Result result = run(Flaw.STOPS_DELIVERING, SMALL.with("drain", 1));
        assertThat(result.messages().undelivered()).isPositive();
        assertThat(result.deliveryMs().p50()).isGreaterThanOrEqualTo(1000);
        assertThat(result.readerStallMs()).isGreaterThanOrEqualTo(1000);
    }

    @ParameterizedTest
    @CsvSource({"TRIMS_UNREAD_MESSAGES, 1", "TRIMS_UNREAD_MESSAGES, 3", "STOPS_DELIVERING, 1"})
    void onlyMessagesThatAReaderAskedForCountAsUndelivered(Flaw flaw, int members) {
        Workload eachMessageHasOneReader = SMALL.with("topics", 4)
                .with("read-topics", 1)
                .with("readers", 4)
                .with("read", "shares")
                .with("members", members);

        Result result = run(flaw, eachMessageHasOneReader.with("drain", 1));

        assertThat(result.messages().undelivered())
                .isPositive()
                .isEqualTo(4000 - result.messages().delivered());
        assertThat(result.histogram("delivery_us").getTotalCount()).isBetween(3990L, 4010L);
    }

    @Test
    void loadWithNoRateWaitsForTheReader() {
        Result result = run(
                Flaw.STOPS_DELIVERING,
                SMALL.with("rate", 0).with("in-flight", "64KiB").with("drain", 1));
        assertThat(result.messages().acknowledged()).isLessThan(1000);
    }

    @Test
    void aWrongWorkloadIsExplained() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SMALL.with("rat", 1))
                .withMessageContaining("'rat'");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SMALL.with("size", "100:0"))
                .withMessageContaining("size is '100:0'");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> run(Flaw.NONE, SMALL.with("members", 2)))
                .withMessageContaining("members needs read");
    }
}
