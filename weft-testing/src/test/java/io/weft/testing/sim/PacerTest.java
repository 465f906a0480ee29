package io.weft.testing.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Pacer;
import org.junit.jupiter.api.Test;

/** A stage whose rounds take 0.3 ms. */
class PacerTest {
    private final SimWorld world = new SimWorld(1);
    private final Loop loop = world.machine("stage:0").newLoop();
    private final Pacer pacer = new Pacer(loop, this::startIfDue);
    private Runnable onRoundEnded = () -> {};
    private boolean waiting;
    private boolean inFlight;
    private int rounds;

    @Test
    void aSteadyStreamGetsFiveHundredRoundsASecond() {
        loop.execute(() -> loop.every(100_000, this::addWork));

        world.run(ofSeconds(1));

        assertThat(rounds).isBetween(490, 510);
    }

    @Test
    void aSenderThatAwaitsEachAnswerIsNotHeldBackEvenAfterAFlood() {
        loop.execute(() -> {
            Loop.Timer flood = loop.every(100_000, this::addWork);
            loop.schedule(100_000_000, () -> {
                flood.cancel();
                onRoundEnded = this::addWork;
            });
        });

        world.run(ofSeconds(1));

        assertThat(rounds).isGreaterThan(2_500);
    }

    private void addWork() {
        waiting = true;
        pacer.onWork(inFlight);
        startIfDue();
    }

    private void startIfDue() {
        if (waiting && !inFlight && pacer.tryStart()) {
            waiting = false;
            inFlight = true;
            rounds++;
            loop.schedule(300_000, () -> {
                inFlight = false;
                onRoundEnded.run();
                startIfDue();
            });
        }
    }
}
