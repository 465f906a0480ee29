package io.weft.testing.standby;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.sim.SimMachine;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A standby whose primary runs at 60% of its peak. It can gain two thirds of a second in each. */
class BusyStandbyTest {
    private static final int CUT_S = 8;
    private static final double LIMIT_S = CUT_S * 1.5;

    @ParameterizedTest
    @CsvSource({"32MiB, 40", "256KiB, 40", "8MiB, 100"})
    void makesUpACutWithHalfOfWhatTheLinksLeaveAndLoadsCutsMeanwhile(String segmentBytes, int oneWayMs) {
        LoadedPair pair = cutOff(segmentBytes, oneWayMs);
        long crossed = pair.sites.fetchedAcross;

        double tookS = pair.catchUp(60);

        assertThat(tookS).isLessThan(2 * LIMIT_S);
        assertThat(pair.sites.fetchedAcross - crossed).isLessThan((long) (1.1 * (tookS + CUT_S) * pair.bytesPerS()));
        assertThat(IntStream.range(1, pair.lagsMs.size())
                        .filter(i -> pair.lagsMs.getLong(i) < pair.lagsMs.getLong(i - 1)))
                .as("the moments at which its lag fell")
                .hasSizeGreaterThan(8);
        pair.run(ofSeconds(2));
        pair.run(ofSeconds(5));
        assertThat(pair.worstLagMs()).isLessThan(2000);
    }

    @Test
    void aPromotionAmidCutsThatHaveYetToLoadGivesTheLogUpToOneOfThem() {
        LoadedPair pair = cutOff("256KiB", 40);
        Sites sites = pair.sites;
        long had = sites.west.status().end();
        pair.run(ofSeconds(9));
        sites.separate();
        sites.world.run(ofSeconds(5));
        long end = sites.west.status().end();
        SortedMap<Long, String> published = sites.readAll(sites.east);
        sites.east.machines().forEach(SimMachine::cutPower);
        sites.promote(sites.west);

        assertThat(end).isStrictlyBetween(had, published.lastKey());
        assertThat(sites.readAll(sites.west)).isEqualTo(published.headMap(end));
        assertThat(sites.west.status().underReplicatedSegments()).isZero();
    }

    private static LoadedPair cutOff(String segmentBytes, int oneWayMs) {
        LoadedPair pair = new LoadedPair(1, 3 << 20, 0.6, segmentBytes);
        pair.sites.setOneWayDelay(ofMillis(oneWayMs));
        pair.startStandby();
        pair.sites.awaitCaughtUp(pair.sites.west);
        pair.run(ofSeconds(2));
        pair.sites.separate();
        pair.run(ofSeconds(CUT_S));
        pair.sites.world.network().heal();
        return pair;
    }
}
