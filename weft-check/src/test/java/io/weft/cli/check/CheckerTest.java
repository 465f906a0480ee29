package io.weft.cli.check;

import static io.weft.cli.check.History.ALL_TAGS;
import static io.weft.cli.check.History.NO_DIGEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Plants a violation of each promise, and beside it the nearest history that is correct. */
class CheckerTest {
    private Checker checker = new Checker();

    private void acked(long publisher, long sequence, int count, long position) {
        checker.published(publisher, sequence, count, 0, NO_DIGEST, Outcome.ACKNOWLEDGED, position, 0, 0);
    }

    private void timed(long publisher, int count, long position, long sentNs, long ackedNs) {
        checker.published(publisher, 0, count, 0, NO_DIGEST, Outcome.ACKNOWLEDGED, position, sentNs, ackedNs);
    }

    private void tagged(long publisher, int tag, long position) {
        checker.published(publisher, 0, 1, tag, NO_DIGEST, Outcome.ACKNOWLEDGED, position, 0, 0);
    }

    private void failed(long publisher, long sequence, int count, Outcome outcome) {
        checker.published(publisher, sequence, count, 0, NO_DIGEST, outcome, -1, 0, 0);
    }

    private void open(long reader) {
        checker.readerOpened(reader, "", false, ALL_TAGS, 0);
    }

    private void read(long reader, long position, int count, long publisher, long sequence) {
        checker.read(reader, position, count, publisher, sequence, NO_DIGEST);
    }

    private void expect(Promise... broken) {
        Verdict verdict = checker.finish();
        assertThat(verdict.broken().keySet()).as(verdict.toString()).containsExactlyInAnyOrder(broken);
    }

    @Test
    void twoAcknowledgementsOverlap() {
        acked(1, 0, 10, 0);
        acked(2, 0, 10, 9);
        expect(Promise.ONE_MESSAGE_PER_POSITION);
    }

    @Test
    void anAcknowledgedMessageIsNotWhereItWasPromised() {
        acked(1, 0, 1, 0);
        open(1);
        read(1, 0, 1, History.FOREIGN, 0);
        expect(Promise.ONE_MESSAGE_PER_POSITION);
    }

    @Test
    void readersDisagreeFarIntoALongRun() {
        open(1);
        open(2);
        read(1, 0, 5000, 1, 0);
        read(2, 0, 4999, 1, 0);
        read(2, 4999, 1, 2, 0);
        expect(Promise.ONE_MESSAGE_PER_POSITION);
    }

    @Test
    void aReaderSkipsAPosition() {
        open(1);
        read(1, 0, 1, 1, 0);
        read(1, 2, 1, 1, 1);
        expect(Promise.NO_GAPS);
    }

    @Test
    void aReaderGetsAPositionTwice() {
        open(1);
        read(1, 0, 2, 1, 0);
        read(1, 1, 1, 1, 1);
        expect(Promise.NO_GAPS);
    }

    @Test
    void aReaderIsSaidToBeAtTheEndWithoutTheLastMessage() {
        acked(1, 0, 2, 0);
        open(1);
        read(1, 0, 1, 1, 0);
        checker.reached(1, 2);
        expect(Promise.NO_GAPS);
    }

    @Test
    void aTrimExcusesAGap() {
        acked(1, 0, 100, 0);
        open(1);
        read(1, 0, 1, 1, 0);
        checker.trimmed(1, 90);
        read(1, 90, 10, 1, 90);
        expect();
    }

    @Test
    void bytesChange() {
        checker.published(1, 0, 1, 0, 77, Outcome.ACKNOWLEDGED, 0, 0, 0);
        open(1);
        checker.read(1, 0, 1, 1, 0, 78);
        expect(Promise.BYTES_UNCHANGED);
    }

    @Test
    void aReaderReportsDamage() {
        open(1);
        checker.damaged(1, 0);
        expect(Promise.BYTES_UNCHANGED);
    }

    @Test
    void aMessageWasNeverSent() {
        acked(1, 0, 1, 0);
        checker.finished(1);
        open(1);
        read(1, 0, 2, 1, 0);
        expect(Promise.BYTES_UNCHANGED);
    }

    @Test
    void aKilledPublisherMayHaveSentMoreThanItRecorded() {
        acked(1, 0, 1, 0);
        open(1);
        read(1, 0, 2, 1, 0);
        expect();
    }

    @Test
    void batchesAreSwapped() {
        acked(1, 0, 2, 2);
        acked(1, 2, 2, 0);
        expect(Promise.PUBLISHER_ORDER);
    }

    @Test
    void aLostBatchAppears() {
        failed(1, 0, 4, Outcome.LOST);
        checker.readerOpened(1, "", false, ALL_TAGS, 3);
        read(1, 3, 1, 1, 3);
        expect(Promise.LOST_NEVER_APPEARS);
    }

    @Test
    void aPublisherCarriesOnAfterALoss() {
        acked(1, 0, 1, 0);
        failed(1, 1, 4, Outcome.LOST);
        acked(1, 5, 1, 1);
        expect();
    }

    @Test
    void aResendIsOrderedAgain() {
        acked(1, 0, 2, 0);
        open(1);
        read(1, 0, 2, 1, 0);
        read(1, 2, 2, 1, 0);
        expect(Promise.EXACTLY_ONCE);
    }

    @Test
    void anUnknownBatchIsOrderedTwice() {
        failed(1, 0, 2, Outcome.UNKNOWN);
        open(1);
        read(1, 0, 2, 1, 0);
        read(1, 2, 2, 1, 0);
        expect(Promise.PUBLISHER_ORDER);
    }

    @Test
    void aNamedPublisherResumesTooEarly() {
        acked(1, 0, 2, 0);
        checker.resumed(1, 1);
        expect(Promise.EXACTLY_ONCE);
    }

    @Test
    void aNamedPublisherResumesAfterWhatWasOrdered() {
        failed(1, 0, 2, Outcome.UNKNOWN);
        failed(1, 2, 2, Outcome.LOST);
        checker.resumed(1, 2);
        acked(1, 2, 2, 2);
        open(1);
        read(1, 0, 4, 1, 0);
        expect();
    }

    @Test
    void aLossIsReportedAfterTheNextAcknowledgement() {
        acked(1, 1, 1, 0);
        failed(1, 0, 1, Outcome.LOST);
        expect(Promise.OUTCOME_ORDER);
    }

    @Test
    void anAcknowledgementFollowsUnknown() {
        failed(1, 0, 1, Outcome.UNKNOWN);
        acked(1, 1, 1, 0);
        expect(Promise.OUTCOME_ORDER);
    }

    @Test
    void halfOfAnUnknownBatchIsInTheLog() {
        failed(1, 0, 4, Outcome.UNKNOWN);
        acked(2, 0, 2, 2);
        open(1);
        read(1, 0, 2, 1, 0);
        expect(Promise.ATOMIC_BATCHES);
    }

    @Test
    void aLaterSendComesFirst() {
        timed(1, 1, 5000, 10, 20);
        timed(2, 1, 0, 21, 30);
        expect(Promise.REAL_TIME_ORDER);
    }

    @Test
    void overlappingSendsAndOtherClocksMayComeInAnyOrder() {
        timed(1, 1, 2, 10, 20);
        timed(2, 1, 1, 20, 30);
        checker.clock(7);
        timed(3, 1, 0, 1000, 2000);
        expect();
    }

    @Test
    void theEndLeavesOutPartOfAnAcknowledgedBatch() {
        timed(1, 4, 0, 10, 20);
        checker.endSeen(3, 21, 22);
        expect(Promise.READABLE_AT_ONCE);
    }

    @Test
    void theEndMovesBack() {
        checker.endSeen(4, 1, 2);
        checker.endSeen(3, 3, 4);
        expect(Promise.READABLE_AT_ONCE);
    }

    @Test
    void theEndMayStandStill() {
        timed(1, 4, 0, 10, 20);
        checker.endSeen(4, 23, 24);
        checker.endSeen(4, 21, 22);
        timed(2, 1, 4, 25, 26);
        expect();
    }

    @Test
    void aStandbyTakesOverTooFarOn() {
        checker.readerOpened(1, "g", false, ALL_TAGS, 0);
        checker.readerOpened(2, "g", false, ALL_TAGS, 0);
        read(1, 0, 5, 1, 0);
        read(2, 6, 5, 1, 6);
        expect(Promise.GROUPS_SKIP_NOTHING);
    }

    @Test
    void aSharedGroupLeavesOutAKey() {
        checker.readerOpened(1, "g", true, ALL_TAGS, 0);
        checker.readerOpened(2, "g", true, ALL_TAGS, 0);
        read(1, 0, 1, 1, 0);
        read(2, 2, 1, 1, 2);
        checker.reached(1, 3);
        expect(Promise.GROUPS_SKIP_NOTHING);
    }

    @Test
    void aGroupMayGetUncommittedMessagesAgain() {
        checker.readerOpened(1, "g", false, ALL_TAGS, 0);
        checker.readerOpened(2, "g", false, ALL_TAGS, 0);
        read(1, 0, 5, 1, 0);
        read(2, 3, 5, 1, 3);
        expect();
    }

    @Test
    void aFilterDropsAWantedMessage() {
        tagged(1, 1, 0);
        tagged(2, 1, 1);
        checker.readerOpened(1, "", false, 0b10, 0);
        read(1, 1, 1, 2, 0);
        expect(Promise.EXACT_FILTERS);
    }

    @Test
    void aFilterPassesAnUnwantedMessage() {
        tagged(1, 0, 0);
        checker.readerOpened(1, "", false, 0b10, 0);
        read(1, 0, 1, 1, 0);
        expect(Promise.EXACT_FILTERS);
    }

    @Test
    void aFilterAnswersForTheTagsOfItsOwnHistory() {
        tagged(1, 0, 0);
        checker.firstTag(64);
        tagged(2, 0, 1);
        checker.readerOpened(1, "", false, 0b1, 0);
        read(1, 1, 1, 2, 0);
        expect();
    }

    @Test
    void aFilterPassesAMessageOfAnotherHistorysTag() {
        tagged(1, 0, 0);
        checker.firstTag(64);
        checker.readerOpened(1, "", false, 0b1, 0);
        read(1, 0, 1, 1, 0);
        expect(Promise.EXACT_FILTERS);
    }

    @Test
    void aFilteredReaderHasGaps() {
        tagged(1, 0, 0);
        tagged(2, 1, 1);
        checker.readerOpened(1, "", false, 0b10, 0);
        read(1, 1, 1, 2, 0);
        expect();
    }

    @Test
    void aWaivedPromiseIsNamedAndNotCounted() {
        acked(1, 0, 2, 2);
        acked(1, 2, 2, 0);
        checker.waive(Promise.PUBLISHER_ORDER);
        Verdict verdict = checker.finish();
        assertThat(verdict.violations()).isZero();
        assertThat(verdict.toString()).contains("not checked: [publisher-order]");
    }

    /** Readers cut runs where they like, and are recorded before or after the publishers. */
    @Property(tries = 200)
    void aRandomLogPassesUnlessOneMessageIsChanged(@ForAll long seed, @ForAll boolean changed) {
        Random random = new Random(seed);
        List<long[]> log = new ArrayList<>();
        List<long[]> batches = new ArrayList<>();
        long[] sent = new long[5];
        while (log.size() < 5000) {
            int publisher = random.nextInt(sent.length);
            int count = 1 + random.nextInt(random.nextBoolean() ? 3 : 1500);
            batches.add(new long[] {publisher, sent[publisher], count, log.size()});
            for (int i = 0; i < count; i++) {
                log.add(new long[] {publisher, sent[publisher]++});
            }
        }
        int size = log.size();
        if (changed) {
            log.set(random.nextInt(size), new long[] {random.nextInt(sent.length), 1_000_000});
        }
        List<Runnable> clients = new ArrayList<>();
        clients.add(() -> batches.forEach(batch -> acked(batch[0], batch[1], (int) batch[2], batch[3])));
        clients.add(() -> readInRandomRuns(1, log, random));
        clients.add(() -> readInRandomRuns(2, log, random));
        Collections.shuffle(clients, random);
        checker = new Checker();
        clients.forEach(Runnable::run);
        Verdict verdict = checker.finish();
        assertThat(verdict.violations() > 0).as(verdict.toString()).isEqualTo(changed);
        assertThat(verdict.acknowledgedAndRead()).isEqualTo(size);
    }

    private void readInRandomRuns(long reader, List<long[]> log, Random random) {
        open(reader);
        for (int start = 0, end = 1; start < log.size(); end++) {
            long[] first = log.get(start);
            if (end == log.size()
                    || log.get(end)[0] != first[0]
                    || log.get(end)[1] != first[1] + end - start
                    || random.nextInt(200) == 0) {
                read(reader, start, end - start, first[0], first[1]);
                start = end;
            }
        }
    }
}
