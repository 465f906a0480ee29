package io.weft.testing.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TopicAdmin;
import io.weft.client.TrimmedException;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A simulated cluster whose topics hide, keep and compact messages, for tests of what readers get and are told. */
abstract class OnKeptLog {
    final KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));

    /** What a reader returned, and the exception at which it stopped, if any. */
    record Got(List<Message> messages, TrimmedException told) {
        List<Long> positions() {
            return messages.stream().map(Message::position).toList();
        }

        void assertIs(List<Long> expected) {
            assertThat(told).as("the loss that it was told of").isNull();
            assertThat(positions()).isEqualTo(expected);
        }

        void assertTold() {
            assertThat(told).as("the exception after %s", positions()).isNotNull();
        }
    }

    /** By key, the position of the value with which a program ends that applies these reads. None may have been told of a loss. */
    static Map<String, Long> stateAfter(Got... reads) {
        Map<String, Long> state = new TreeMap<>();
        for (Got got : reads) {
            assertThat(got.told()).as("the loss that it was told of").isNull();
            got.messages()
                    .forEach(message -> state.compute(
                            new String(message.key(), UTF_8),
                            (key, old) -> message.value() == null ? null : message.position()));
        }
        return state;
    }

    <T> T await(CompletableFuture<T> call) {
        return log.cluster.await(call);
    }

    void run(int seconds) {
        log.world.run(Duration.ofSeconds(seconds));
    }

    Instant now() {
        return Instant.ofEpochMilli(SimMachine.FIRST_WALL_MS).plusNanos(log.world.nowNs());
    }

    ReaderBuilder reader(String... topics) {
        return log.weft.reader().topics(topics);
    }

    ReaderBuilder member(String... topics) {
        return reader(topics).group("g");
    }

    Reader open(ReaderBuilder builder) {
        return await(builder.openAsync());
    }

    /** Publishes a message for each of so many keys, and returns their positions. */
    List<Long> publish(String topic, int keys) {
        int before = log.sent(topic).size();
        log.publish(topic, keys);
        return log.sent(topic).stream().skip(before).map(KeptLog.Sent::position).toList();
    }

    /** Hides all that a topic of three partitions has now. */
    void hideAll(String topic) {
        long end = await(log.weft.log().boundsAsync()).end();
        hide(topic, end, end, end);
    }

    void hide(String topic, long... floors) {
        TopicAdmin topics = log.weft.admin().topics();
        long created = await(topics.records(List.of(topic))).get(0).created();
        assertThat(await(topics.change(List.of(new TopicChange.RaiseFloors(topic, created, 0, floors)), false)))
                .isEmpty();
    }

    Got take(Reader reader) {
        return take(reader, Integer.MAX_VALUE);
    }

    /** Polls for three seconds, or until it has so many messages or is told of a loss. */
    Got take(Reader reader, int most) {
        List<Message> messages = new ArrayList<>();
        try {
            for (int polls = 0; polls < 150 && messages.size() < most; polls++) {
                log.world.run(Duration.ofMillis(20));
                messages.addAll(reader.poll(Duration.ZERO, most - messages.size()));
            }
            return new Got(messages, null);
        } catch (TrimmedException e) {
            return new Got(messages, e);
        }
    }

    /** What a new reader gets. It commits nothing. */
    Got read(ReaderBuilder builder) {
        Reader reader = open(builder);
        Got got = take(reader);
        await(reader.closeAsync());
        return got;
    }

    /** The same for a member that takes so many messages, and commits them. */
    Got consume(ReaderBuilder builder, int most) {
        Reader reader = open(builder);
        Got got = take(reader, most);
        await(reader.commitAsync());
        await(reader.closeAsync());
        return got;
    }
}
