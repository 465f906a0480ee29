package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Reader;
import io.weft.protocol.group.GroupMessages.JoinAt;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.group.GroupMessages.Joined;
import io.weft.protocol.group.GroupMessages.ResetGroup;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Guarded;
import io.weft.protocol.wire.Request;
import io.weft.testing.archive.KeptLog;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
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

    @Test
    void theRefusalOfThatSaysHowToReachItsArchivedMessages() {
        log.create("orders", KeptLog.FOR_EVER);
        publish("orders", 5);
        consume(member("orders", "clicks"), 5);
        List<Long> orders = publish("orders", 50);
        publish("clicks", 5);
        consume(member("clicks"), 5);
        log.trimAll();
        assertThatThrownBy(() -> open(member("orders", "clicks"))).hasMessageContaining("--to kept:5 ");

        await(log.weft.groups().resetToKeptAsync("g", 5));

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

    /** It gives the log's start, and a bare note. */
    @Test
    void aResetByTheReleaseBeforeAlsoReachesBelowTheLog() {
        log.create("t", KeptLog.FOR_EVER);
        List<Long> kept = publish("t", 50);
        long start = log.trimAll();

        change(revision -> new ResetGroup("g", start, revision, List.of(PassedFloors.PENDING), false));

        read(member("t")).assertIs(kept);
    }

    /** It joins without completing the reset. */
    @Test
    void soDoesAMemberOfTheReleaseBefore() {
        log.create("t", KeptLog.FOR_EVER);
        publish("t", 50);
        hide("t", 10, 10, 10);
        log.trimAll();
        resetToStart();

        Joined joined =
                change(revision -> new JoinAt(new JoinGroup("g", 1, false, List.of("t"), 0, 5000, 0), revision));

        assertThat(LongStream.of(joined.assignment().positions())).allMatch(position -> position <= 10);
    }

    private <A extends Guarded.Answer> A change(LongFunction<Request<A>> atRevision) {
        return ask(atRevision.apply(ask(atRevision.apply(Guarded.NO_REVISION)).revision()));
    }

    private <A> A ask(Request<A> request) {
        CompletableFuture<A> answer = new CompletableFuture<>();
        Loop loop = log.cluster.clientMachine("old").newLoop();
        Endpoint front = new Endpoint(log.cluster.machine(1).address(), Service.FRONT);
        loop.execute(() -> Session.connect(loop, front, new Routes())
                .call(
                        request,
                        Times.LONG_CALL_NS,
                        answer::complete,
                        failure -> answer.completeExceptionally(new AssertionError(failure))));
        return await(answer);
    }

    private void resetToStart() {
        await(log.weft.groups().resetToKeptAsync("g", 0));
    }
}
