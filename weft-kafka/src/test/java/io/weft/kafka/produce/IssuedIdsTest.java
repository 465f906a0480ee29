package io.weft.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.protocol.front.Buckets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored history in which every bucket has issued 5,000 serials. */
class IssuedIdsTest {
    private static final long FIRST = (1L << 35) - 1000;
    private static final int BUCKET = 77;

    private final List<String> opened = new ArrayList<>();
    private final IssuedIds ids = new IssuedIds(() -> FIRST, name -> {
        opened.add(name);
        return completedFuture(identity(Buckets.ofName(name), 5000));
    });

    private static long identity(int bucket, long afterFirst) {
        return Buckets.publisher(bucket, (FIRST + afterFirst) << Buckets.SLOT_BITS);
    }

    private static long producer(long afterFirst) {
        return ProducerIds.of(identity(BUCKET, afterFirst), 1_800_000_000_000L);
    }

    @Test
    void anAncestorsProducerIsFencedAtOnce() {
        assertThatThrownBy(() -> ids.check(producer(-1))).isInstanceOf(ProducerFencedException.class);
    }

    /** Another restore of the same backup draws a first serial up to 2^26 away, and each recovery after it adds as much. */
    @ParameterizedTest
    @ValueSource(longs = {6000, 1 << 25, 3 << 26})
    void aProducerOfAHistoryThatTheBackupNeverKnewIsFenced(long afterFirst) {
        assertThatThrownBy(() -> ids.check(producer(afterFirst))).isInstanceOf(RetriableException.class);

        assertThatThrownBy(() -> ids.check(producer(afterFirst))).isInstanceOf(ProducerFencedException.class);
    }

    @Test
    void thisHistorysProducersPassAfterOneQuestionToTheirBucket() {
        assertThatCode(() -> ids.check(producer(3))).doesNotThrowAnyException();
        assertThatThrownBy(() -> ids.check(producer(4000))).isInstanceOf(RetriableException.class);

        assertThatCode(() -> List.of(4000, 4999, 5100).forEach(serial -> ids.check(producer(serial))))
                .doesNotThrowAnyException();
        assertThat(opened).map(Buckets::ofName).containsExactly(BUCKET);
    }
}
