package io.weft.testing.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read up to the present has every key that was live throughout, even if compaction moves the key's only message beyond its end. */
class CompactedEndTest extends OnKeptLog {
    private static final int KEYS = 50;

    @Test
    void aReaderUntilTheEndGetsEveryKey() {
        assertThat(keysWhileOverwritten(reader("t").untilEnd(), Reader::isFinished))
                .hasSize(KEYS);
    }

    @Test
    void soDoesOneOfASingleKey() {
        assertThat(keysWhileOverwritten(reader("t").key("key-7".getBytes(UTF_8)).untilEnd(), Reader::isFinished))
                .containsExactly("key-7");
    }

    @Test
    void andOneThatCatchesUp() {
        assertThat(keysWhileOverwritten(reader("t"), reader -> reader.hasCaughtUp(KEYS)))
                .hasSize(KEYS);
    }

    @Test
    void anEndThatWasGivenAsAPositionStays() {
        assertThat(keysWhileOverwritten(reader("t").until(KEYS), Reader::isFinished))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReaderThatIsSlowerThanCompactionStillFinishes(boolean byKey) {
        log.create("t", Map.of("compact", "true"));
        publish("t", 1);
        log.trimAll();
        Reader reader = open((byKey ? reader("t").key("key-0".getBytes(UTF_8)) : reader("t")).untilEnd());

        for (int polls = 0; !reader.isFinished(); polls++) {
            assertThat(polls).isLessThan(8);
            reader.freeBuffers();
            publish("t", 1);
            publish("other", 1);
            run(60);
            take(reader, 1);
        }
    }

    private List<String> keysWhileOverwritten(ReaderBuilder builder, Predicate<Reader> isDone) {
        log.create("t", Map.of("compact", "true"));
        publish("t", KEYS);
        log.trimAll();
        Reader reader = open(builder);
        reader.freeBuffers();
        List<Long> later = publish("t", KEYS);
        run(60);
        read(reader("t")).assertIs(later);

        List<Message> got = new ArrayList<>();
        log.world.runUntil("it has read all", Duration.ofSeconds(20), () -> {
            got.addAll(reader.poll(Duration.ZERO, 1));
            return isDone.test(reader);
        });
        return got.stream()
                .map(message -> new String(message.key(), UTF_8))
                .distinct()
                .toList();
    }
}
