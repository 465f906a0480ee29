package io.weft.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.weft.kafka.common.Budget;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Connections that always have another request, in front of a cluster that stores a megabyte a second. */
class RequestQueueTest {
    private static final long NS_A_BYTE = 1_000;

    private final SimWorld world = new SimWorld(1);
    private final Loop loop = world.machine("listener:1").newLoop();
    private final Budget memory = new Budget(loop, MemoryBudget.unlimited().share(MemoryUse.KAFKA_REQUESTS), 1);
    private final RequestQueue queue = new RequestQueue(loop, memory);
    private long busyUntilNs = Long.MIN_VALUE;

    @Test
    void connectionsGetEqualBytesWhateverTheSizeOfTheirRequests() {
        List<Sender> senders = List.of(new Sender(10_000), new Sender(100_000), new Sender(1_000_000));
        senders.forEach(sender -> loop.execute(sender::send));
        world.run(Duration.ofSeconds(300));

        assertThat(senders)
                .allSatisfy(sender -> assertThat(sender.storedBytes).isCloseTo(100_000_000, withinPercentage(10)));
    }

    @Test
    void aQuietConnectionWaitsBehindSecondsOfWorkAndNotBehindAllThatMemoryHolds() {
        IntStream.range(0, 500).forEach(i -> loop.execute(new Sender(20_000)::send));
        world.run(Duration.ofSeconds(30));
        Sender quiet = new Sender(100);
        loop.execute(quiet::send);

        world.runUntil("it is stored", Duration.ofSeconds(15), () -> quiet.storedBytes > 0);
    }

    @Test
    void aClientIsThrottledOnlyIfItWaitedAndIsBackBeforeTheQueueHasGone() {
        IntStream.range(0, 100).forEach(i -> loop.execute(new Sender(100_000)::send));
        world.run(Duration.ofSeconds(30));

        assertThat(queue.throttleMs(0)).isZero();
        assertThat(queue.throttleMs(Duration.ofMinutes(1).toNanos())).isBetween(2_500, 10_000);
    }

    @Test
    void aCrowdOnAThinLinkLeavesMemoryToAQuickClient() {
        List<Sender> slow =
                IntStream.range(0, 400).mapToObj(i -> new Sender(900_000)).toList();
        slow.forEach(sender -> sender.uploadNs = Duration.ofSeconds(50).toNanos());
        slow.forEach(sender -> loop.execute(sender::send));
        world.run(Duration.ofSeconds(1));
        Sender quick = new Sender(200_000);
        loop.execute(quick::send);
        world.run(Duration.ofSeconds(20));

        assertThat(quick.storedBytes).isGreaterThan(19_000_000);
        world.runUntil(
                "each slow one has had a turn",
                Duration.ofHours(1),
                () -> slow.stream().allMatch(sender -> sender.storedBytes > 0));
    }

    private final class Sender {
        private final int bytes;
        private final RequestQueue.Place place = new RequestQueue.Place(loop, this::onAdmitted);
        private long storedBytes;
        private long uploadNs;

        Sender(int bytes) {
            this.bytes = bytes;
        }

        void send() {
            if (queue.admit(place, bytes)) {
                onAdmitted();
            }
        }

        private void onAdmitted() {
            if (uploadNs == 0) {
                onArrived();
            } else {
                loop.schedule(uploadNs, this::onArrived);
            }
        }

        private void onArrived() {
            queue.onArrived(place);
            queue.addInService(bytes);
            busyUntilNs = Math.max(busyUntilNs, loop.nowNs()) + bytes * NS_A_BYTE;
            loop.schedule(busyUntilNs - loop.nowNs(), () -> {
                storedBytes += bytes;
                queue.onAnswered(bytes);
                memory.giveBack(bytes);
            });
            send();
        }
    }
}
