package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Reader;
import io.weft.testing.archive.KeptLog;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reset to the start or a time passes over just what is gone by then, whichever topics the group's next member names. */
class ResetToKeptTest extends OnKeptLog {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextMemberGetsWhatItsTopicKeepsBelowTheLog(boolean hasReadAnother) {
        log.create("t", KeptLog.FOR_EVER);
        if (hasReadAnother) {
            read(member("other"));
        }
        List<Long> kept = publish("t", 50);
        log.trimAll();

        resetToStart();

        read(member("t")).assertIs(kept);
    }

    @Test
    void soItDoesFromATime() {
        log.create("t", KeptLog.FOR_EVER);
        publish("t", 20);
        run(3);
        Instant time = now();
        run(3);
        List<Long> later = publish("t", 30);
        log.trimAll();

        await(log.weft.groups().resetToKeptAsync("g", time));

        read(member("t")).assertIs(later);
    }

    @Test
    void soDoMembersThatOpenAtOnce() {
        log.create("t", KeptLog.FOR_EVER);
        List<Long> kept = publish("t", 50);
        log.trimAll();
        resetToStart();

        List<CompletableFuture<Reader>> opening = Stream.of("a", "b", "c")
                .map(name ->
                        log.cluster.client(name).reader().topics("t").group("g").openAsync())
                .toList();

        assertThat(opening.stream().map(this::await).flatMap(member -> take(member).positions().stream()))
                .containsExactlyElementsOf(kept);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "true,true"})
    void itIsToldOfWhatWasHiddenAfterTheReset(boolean publishedBefore, boolean archived) {
        if (!publishedBefore) {
            resetToStart();
        }
        log.create("t", archived ? KeptLog.FOR_EVER : Map.of());
        publish("t", 50);
        if (archived) {
            log.trimAll();
        }
        if (publishedBefore) {
            resetToStart();
        }
        hideAll("t");
        publish("t", 5);

        read(member("t")).assertTold();
    }

    @Test
    void aTopicThatIsTakenBackIsReadFromItsOwnStart() {
        log.create("clicks", Map.of());
        read(member("orders", "clicks"));
        List<Long> orders = publish("orders", 50);
        publish("clicks", 5);
        consume(member("clicks"), 5);
        hideAll("clicks");

        resetToStart();

        read(member("orders", "clicks")).assertIs(orders);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberThatDropsTheKeptTopicIsNotToldOfAnEarlierTrim(boolean namesTopic) {
        log.create("audit", KeptLog.FOR_EVER);
        read(member("audit"));
        publish("plain", 20);
        log.trimAll();
        List<Long> kept = publish("plain", 5);

        resetToStart();

        read(namesTopic ? member("plain") : member()).assertIs(kept);
    }

    private void resetToStart() {
        await(log.weft.groups().resetToKeptAsync("g", 0));
    }
}
