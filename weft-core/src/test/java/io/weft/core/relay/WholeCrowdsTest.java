package io.weft.core.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.relay.Seating.Seat;
import io.weft.protocol.feed.FeedMessages.Hold;
import io.weft.protocol.feed.FeedMessages.Standing;
import io.weft.protocol.time.Times;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twelve readers sit at one of three relays, and frames queue on the way to the first reader. */
class WholeCrowdsTest {
    private static final long NEED = 1 << 20;

    private long nowNs;
    private final HeadPlaces places = new HeadPlaces(() -> nowNs);

    @Test
    void oneOfSeveralCrowdsAtAHeadIsNotSplitForASlowReader() {
        List<Seat> seats = withASlowReader(4);

        assertThat(seats).allSatisfy(seat -> assertThat(seat.crowd.portions).hasSize(1));
    }

    @Test
    void aCrowdThatIsAllItsHeadsWorkIs() {
        List<Seat> seats = withASlowReader(12);

        assertThat(seats.get(0).crowd.portions).hasSize(2);
    }

    private List<Seat> withASlowReader(int crowdSize) {
        List<Seat> seats =
                IntStream.range(0, 12).mapToObj(i -> seat(i / crowdSize)).toList();
        Seat slow = seats.get(0);
        slow.update(NEED, true, new Standing("a", NEED / 2, NEED, true, Hold.LINK), "");
        for (; nowNs <= Times.SLOW_TICK_NS; nowNs += Times.SLOW_TICK_NS) {
            places.review(slow);
        }
        return seats;
    }

    private Seat seat(int crowd) {
        Seat seat = new Seat(new HeadPlaces.Choice(List.of("a", "b", "c"), List::of, true)) {
            @Override
            void onNewAdvice() {}
        };
        places.admit(seat, crowd, "a", true);
        seat.update(NEED, true, new Standing("a", NEED, NEED, false, Hold.NONE), "");
        return seat;
    }
}
