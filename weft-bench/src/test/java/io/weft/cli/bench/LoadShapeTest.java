package io.weft.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parts of the benchmark that need no clock. */
class LoadShapeTest {
    private final Payloads maker = new Payloads();
    private final Payloads checker = new Payloads();

    private Payloads.Finding check(byte[] key, byte[] value) {
        return checker.check(key == null ? null : ByteBuffer.wrap(key), ByteBuffer.wrap(value));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 31, 32, 33, 100, 1024, 8223, 8224, 8225, 20_001})
    void aChangeToAnyByteOrToTheLengthIsNoticed(int bytes) {
        maker.make(77, 12_345, 63, -5, bytes < Payloads.LABEL_BYTES ? Payloads.NO_KEY : 9, bytes);
        byte[] key = maker.key();
        byte[] value = Arrays.copyOf(maker.value(), bytes);
        assertThat(check(key, value)).isEqualTo(Payloads.Finding.INTACT);
        assertThat(List.of(checker.publisher(), checker.sequence(), (long) checker.tag(), checker.dueNs()))
                .containsExactly(77L, 12_345L, 63L, -5L);
        for (byte[] part : List.of(key, value)) {
            for (int i = 0; i < part.length; i++) {
                part[i] ^= (byte) (1 << i % 8);
                assertThat(check(key, value)).isNotEqualTo(Payloads.Finding.INTACT);
                part[i] ^= (byte) (1 << i % 8);
            }
        }
        assertThat(check(key, Arrays.copyOf(maker.value(), bytes + 1))).isNotEqualTo(Payloads.Finding.INTACT);
        assertThat(check(null, value)).isNotEqualTo(Payloads.Finding.INTACT);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1024, 1 << 20})
    void payloadsDoNotCompress(int bytes) {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        for (int sequence = 0; stream.size() < 4 << 20; sequence++) {
            maker.make(1, sequence, 0, 0, Payloads.NO_KEY, bytes);
            stream.write(maker.value(), 0, bytes);
        }
        assertThat(Zstd.compress(stream.toByteArray(), 9).length).isGreaterThan((int) (0.999 * stream.size()));
    }

    @Test
    void aFairShareIsAnEvenPartOfWhatTheModestPublishersLeave() {
        assertThat(Fairness.leastShare(List.of(account(10, 10), account(500, 45), account(900, 45))))
                .isEqualTo(1);
        assertThat(Fairness.leastShare(List.of(account(10, 10), account(500, 9), account(900, 81))))
                .isEqualTo(0.2);
        assertThat(Fairness.leastShare(List.of(account(10, 1), account(500, 45), account(900, 45))))
                .isEqualTo(0.1);
    }

    private static Fairness.Account account(long wanted, long acked) {
        Fairness.Account account = new Fairness.Account();
        account.wanted = wanted;
        account.wantedEarly = wanted;
        account.acked = acked;
        return account;
    }

    @Test
    void drawsFollowZipfsLaw() {
        Weighted weighted = new Weighted(Weighted.zipf(1000, 1));
        SplittableRandom random = new SplittableRandom(1);
        int[] counts = new int[1000];
        for (int i = 0; i < 2_000_000; i++) {
            counts[weighted.draw(random)]++;
        }
        for (int rank : new int[] {1, 2, 10, 100}) {
            assertThat((double) counts[rank - 1]).isCloseTo(2_000_000 / 7.4855 / rank, withinPercentage(5));
        }
    }

    @Test
    void onlyTheHeaviestSendBatchesAndTheirShareOfMessagesStays() {
        List<PublisherCrowd> crowds = PublisherCrowd.deal(
                Workload.defaults().with("publishers", 40_000).with("batching", 100), 6);
        assertThat(crowds.stream()
                        .flatMapToInt(crowd -> Arrays.stream(crowd.batches()))
                        .filter(batch -> batch == 64))
                .hasSize(100);
        SplittableRandom random = new SplittableRandom(1);
        long batched = 0;
        long single = 0;
        for (PublisherCrowd crowd : crowds) {
            Weighted publishers = new Weighted(crowd.frequencies());
            for (int i = 0; i < 2_000_000 * crowd.share() / crowd.meanBatch(); i++) {
                int batch = crowd.batches()[publishers.draw(random)];
                batched += batch == 1 ? 0 : batch;
                single += batch == 1 ? 1 : 0;
            }
        }
        // The first 100 terms of the harmonic series add up to 5.187, and the first 40,000 to 11.174.
        assertThat((double) batched).isCloseTo(2_000_000 * 5.187 / 11.174, withinPercentage(3));
        assertThat((double) batched + single).isCloseTo(2_000_000, withinPercentage(2));
    }

    @Test
    void burstsKeepTheMeanRate() {
        Workload workload = Workload.defaults().with("burst-factor", 9);
        Schedule schedule = new Schedule(workload, 1000, new SplittableRandom(1));
        long[] dueNs = LongStream.generate(schedule::nextNs).limit(3001).toArray();
        assertThat(dueNs).isSorted();
        assertThat(Arrays.stream(dueNs).filter(due -> due < 3 * Interval.SECOND_NS))
                .hasSize(3000);
        assertThat(Arrays.stream(dueNs).limit(3000).filter(due -> due % Interval.SECOND_NS < 100_000_000))
                .hasSize(1500);
    }

    @Test
    void theSearchEndsJustBelowTheKnee() {
        IntFunction<Result> cluster = rate -> result(rate == 0 ? 100_000 : rate, rate > 60_000 ? 21 : 19, 0);
        assertThat(RateSearch.run(cluster, 0, 20, 8, trial -> {}).best().ackedPerS())
                .isBetween(58_000.0, 60_000.0);
        assertThat(RateSearch.run(cluster, 30_000, 20, 12, trial -> {}).best().ackedPerS())
                .isBetween(58_000.0, 60_000.0);
    }

    @Test
    void theSearchRefusesARunThatLeftABacklog() {
        assertThat(RateSearch.run(rate -> result(rate, 1, 1), 1000, 20, 4, trial -> {})
                        .best())
                .isNull();
    }

    private static Result result(double rate, double p99, long undelivered) {
        Result.Latency latency = new Result.Latency(1, p99, p99, p99);
        Result.Messages messages = new Result.Messages(1, 1, 1, 0, 0, 0, 0, undelivered);
        return new Result(
                "none", rate, 0, latency, latency, 0, null, 0, rate, 0, 0, latency, 0, 0, null, messages, 0, null, null,
                0, 0, 0, 0, List.of(), List.of(), Map.of(), List.of(), Map.of());
    }
}
