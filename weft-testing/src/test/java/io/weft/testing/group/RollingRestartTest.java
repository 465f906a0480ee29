package io.weft.testing.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.testing.read.Scene;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every member of the largest group is restarted in turn, under load. */
class RollingRestartTest {
    private static final int MEMBERS = 256;

    private final Scene scene = withUsualIndexCache().topics(batch -> "jobs").start();
    private final List<Weft> clients = IntStream.range(0, 16)
            .mapToObj(i -> scene.cluster.client("workers-" + i))
            .toList();
    private final List<Reader> members = new ArrayList<>();
    private final Map<Long, Long> gotNs = new TreeMap<>();
    private final Map<Reader, Restart> coming = new HashMap<>();
    private final List<Restart> restarts = new ArrayList<>();
    private final List<CompletableFuture<Void>> commits = new ArrayList<>();

    /** When some slots' member stopped, and when its successor had them. */
    private record Restart(Set<Integer> slots, long fromNs, long toNs) {}

    @Test
    void noOtherKeyStallsAndNoMessageComesTwice() {
        IntStream.range(0, MEMBERS).forEach(i -> members.add(open(i)));
        poll();
        scene.runUntil(
                "all have their slots",
                () -> members.stream().allMatch(one -> one.slots().size() == 1));
        scene.run(500);
        scene.startLoad(ofMillis(20));
        List<Set<Integer>> shares = members.stream().map(Reader::slots).toList();

        for (int i = 0; i < MEMBERS; i++) {
            long fromNs = nowNs();
            scene.cluster.await(members.remove(0).closeAsync());
            // Some stay away for long enough that another member takes their keys.
            scene.run(i % 16 == 0 ? 400 : 20);
            Reader next = open(i);
            members.add(next);
            coming.put(next, new Restart(shares.get(i), fromNs, 0));
        }
        scene.runUntil("all have their slots back", coming::isEmpty);
        scene.stopLoad();
        scene.runUntil(
                "all is read and committed",
                () -> gotNs.size() == scene.log.size() && commits.stream().allMatch(CompletableFuture::isDone));

        assertThat(commits).noneMatch(CompletableFuture::isCompletedExceptionally);
        Duration longest = scene.log.entrySet().stream()
                .filter(sent -> restarts.stream()
                        .noneMatch(restart -> meets(restart, sent.getValue(), gotNs.get(sent.getKey()))))
                .map(sent -> ofNanos(gotNs.get(sent.getKey()) - sent.getValue().sentNs()))
                .max(Duration::compareTo)
                .orElseThrow();
        assertThat(longest).isLessThan(ofMillis(300));
    }

    @Test
    void aShareWaitsForItsSuccessorThroughAMoveOfTheGroupsShard() {
        IntStream.range(0, 5).forEach(i -> members.add(open(i)));
        poll();
        scene.run(1_000);
        Set<Integer> share = members.get(1).slots();
        scene.cluster.await(members.remove(1).closeAsync());
        scene.cluster.await(clients.get(0).admin().reshard(7));
        scene.run(3_000);

        members.add(open(1));
        scene.run(1_000);

        assertThat(members.get(4).slots()).isEqualTo(share);
    }

    /** The simulator's own is smaller than a block of the epoch log, so a reader that is behind would wait until the next is stored. */
    private static Scene withUsualIndexCache() {
        Scene scene = new Scene(1, 0);
        scene.cluster.set("index.cache.bytes", "16MiB");
        return scene;
    }

    private static boolean meets(Restart restart, Scene.Sent sent, long deliveredNs) {
        return sent.sentNs() <= restart.toNs
                && deliveredNs >= restart.fromNs
                && restart.slots.contains(Message.slotOf(sent.key()));
    }

    private Reader open(int number) {
        return scene.cluster.await(clients.get(number % clients.size())
                .reader()
                .group("g")
                .topics("jobs")
                .sharedByKey()
                .openAsync());
    }

    private void poll() {
        for (Reader member : members) {
            List<Message> messages = member.poll(Duration.ZERO);
            messages.forEach(message -> assertThat(gotNs.put(message.position(), nowNs()))
                    .as("an earlier delivery of %s", message)
                    .isNull());
            Restart begun = coming.get(member);
            if (begun != null && member.slots().containsAll(begun.slots)) {
                restarts.add(new Restart(coming.remove(member).slots, begun.fromNs, nowNs()));
            }
            if (!messages.isEmpty()) {
                commits.add(member.commitAsync());
            }
        }
        scene.cluster.world().after(ofMillis(20), this::poll);
    }

    private long nowNs() {
        return scene.cluster.world().nowNs();
    }
}
