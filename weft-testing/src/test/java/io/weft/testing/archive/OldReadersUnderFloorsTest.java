package io.weft.testing.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.TopicAdmin;
import io.weft.client.read.ArchiveSource;
import io.weft.client.read.ReadChunk;
import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.archive.ArchiveMessages.Archived;
import io.weft.protocol.archive.ArchiveMessages.AskKept;
import io.weft.protocol.archive.ArchiveMessages.Kept;
import io.weft.protocol.archive.ArchiveMessages.ReadArchive;
import io.weft.protocol.archive.ArchiveMessages.Wanted;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.testing.sim.SimMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A client of release 0.5 cannot sift the log. There it would get a key's value in partition 0, and pass over the newer one that a floor
 * hides in 1. The test sends that client's requests.
 */
class OldReadersUnderFloorsTest {
    private static final List<String> TOPIC = List.of("t");

    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
    private final SimMachine old = log.cluster.clientMachine("old");
    private long floor;

    private record Page(long end, List<String> keys) {}

    @BeforeEach
    void speakRelease5() {
        old.speakRelease(5);
    }

    @Test
    void itWaitsWhileTheStoreFails() {
        splitKey(Map.of("compact", "true"));
        log.world.run(ofSeconds(20));
        log.world.objectStore().refuse(new Failure(Failure.Code.UNAVAILABLE, "the store is away"));
        Loop timer = old.newLoop();
        timer.execute(() -> timer.schedule(
                ofSeconds(10).toNanos(), () -> log.world.objectStore().refuse(null)));

        assertThat(readBelowFloor()).containsExactly("live");
    }

    /** So it is in the first seconds of format 6. */
    @Test
    void itWaitsUntilTheFilesAreClean() {
        splitKey(Map.of("retention.time", "unlimited", "index.keys", "true"));
        log.world.run(ofSeconds(30));
        log.set("t", Map.of("compact", "true"));

        assertThat(readBelowFloor()).containsExactly("live");
    }

    @Test
    void itWaitsUntilThereAreFiles() {
        splitKey(Map.of());
        log.set("t", Map.of("compact", "true"));

        assertThat(readBelowFloor()).containsExactly("live");
    }

    private void splitKey(Map<String, String> settings) {
        TopicAdmin topics = log.weft.admin().topics();
        log.cluster.await(topics.create("t", 2, settings));
        log.send("t", 0, "split", 12);
        log.send("t", 0, "live", 12);
        log.flush();
        log.send("t", 1, "split", 12);
        log.flush();
        floor = log.acknowledged.lastKey() + 1;
        long created = log.cluster.await(topics.records(TOPIC)).get(0).created();
        log.cluster.await(topics.change(
                List.of(new TopicChange.RaiseFloors("t", created, 0, new long[] {0, floor})), false));
    }

    private List<String> readBelowFloor() {
        Kept kept = ask(new AskKept(TOPIC), answer -> answer);
        assertThat(kept.compactedEnd()).as("from where it reads the log").isGreaterThanOrEqualTo(floor);
        Wanted wanted = new Wanted(
                new Filter(TOPIC, Slots.ALL),
                Principal.UNKNOWN_SCOPE,
                false,
                ArchiveMessages.ALL_PARTITIONS,
                kept.gone());
        List<String> keys = new ArrayList<>();
        for (long position = kept.start(); position < floor; ) {
            long from = position;
            Page page = ask(new ReadArchive(wanted, from, floor, 1 << 16, 0), answer -> pageOf(from, answer));
            assertThat(page.end).as("from where it is sent to the log").isGreaterThan(from);
            keys.addAll(page.keys);
            position = page.end;
        }
        return keys;
    }

    private static Page pageOf(long from, Archived answer) {
        List<String> keys = new ArrayList<>();
        if (answer.end() > from) {
            ReadChunk chunk = ArchiveSource.decode(from, answer);
            for (int number = 0; number < chunk.batches(); number++) {
                BatchReader batch =
                        new BatchReader().wrap(chunk.buffer(number), chunk.index(number), chunk.length(number));
                for (int message = 0; message < batch.messages(); message++) {
                    keys.add(new String(batch.body(message).key(), UTF_8));
                }
            }
            chunk.release();
        }
        return new Page(answer.end(), keys);
    }

    /** It asks again after a passing failure. */
    private <R, T> T ask(Request<R> request, Function<R, T> take) {
        Loop loop = old.newLoop();
        Endpoint server = new Endpoint(log.cluster.machine(1).address(), Service.ARCHIVE);
        for (int tries = 0; tries < 100; tries++) {
            CompletableFuture<T> answer = new CompletableFuture<>();
            CompletableFuture<Failure> failure = new CompletableFuture<>();
            loop.execute(() -> OneCall.send(
                    loop,
                    server,
                    request,
                    ofSeconds(5).toNanos(),
                    reply -> answer.complete(take.apply(reply)),
                    failure::complete));
            log.cluster.await(CompletableFuture.anyOf(answer, failure));
            if (answer.isDone()) {
                return answer.join();
            }
            assertThat(failure.join()).matches(Failure::isPassing);
            log.world.run(ofMillis(250));
        }
        throw new AssertionError("no answer to " + request);
    }
}
