package io.weft.testing.group;

import io.weft.client.Reader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A seek says where to read. It does not say that the work in hand is done. */
class CommitAfterSeekTest extends OnKeptLog {
    @ParameterizedTest
    @CsvSource({"80,true", "80,false", "110,true", "110,false"})
    void anEarlierMessagesCommitPassesNoUnfinishedOne(long sought, boolean byReceipt) {
        List<Long> all = publish("t", 120);
        Reader first = open(member("t"));
        Got got = take(first, 100);

        first.seek(sought);
        await(byReceipt ? first.commitAsync(got.messages().get(9).receipt()) : first.commitAsync(10));
        await(first.closeAsync());

        take(open(member("t")), 90).assertIs(all.subList(10, 100));
    }

    @Test
    void norAfterSeveralSeeks() {
        List<Long> all = publish("t", 100);
        Reader first = open(member("t"));
        Got got = take(first);
        for (long position : List.of(80L, 80L, 90L)) {
            first.seek(position);
            take(first);
        }

        await(first.commitAsync(got.messages().get(9).receipt()));
        await(first.closeAsync());

        read(member("t")).assertIs(all.subList(10, 100));
    }

    @Test
    void aLaterSeekDoesNotLetAnOldReceiptEndAReplay() {
        List<Long> all = publish("t", 100);
        Reader first = open(member("t").from(50));
        Got got = take(first);
        first.seek(0);
        take(first);
        first.seek(90);

        await(first.commitAsync(got.messages().get(9).receipt()).exceptionally(fenced -> null));
        await(first.closeAsync());

        take(open(member("t")), 10).assertIs(all.subList(50, 60));
    }

    @Test
    void whatASeekLeftOutIsPassedOnceTheWorkBeforeItIsDone() {
        List<Long> all = publish("t", 120);
        Reader first = open(member("t"));
        Got got = take(first, 100);

        first.seek(110);
        await(first.commitAsync(got.messages().get(99).receipt()));
        await(first.closeAsync());

        read(member("t")).assertIs(all.subList(110, 120));
    }

    @Test
    void theSeekPastALossLeavesOtherTopicsUnfinished() {
        List<Long> orders = commitOrdersAfterALostClick(10);

        take(open(member("orders", "clicks")), 90).assertIs(orders.subList(10, 100));
    }

    @Test
    void withNothingUnfinishedTheCommitPassesThatLoss() {
        commitOrdersAfterALostClick(100);

        read(member("orders", "clicks")).assertIs(List.of());
    }

    private List<Long> commitOrdersAfterALostClick(int finished) {
        log.create("clicks", Map.of());
        read(member("orders", "clicks"));
        List<Long> orders = publish("orders", 100);
        publish("clicks", 1);
        hideAll("clicks");
        Reader first = open(member("orders", "clicks"));
        Got got = take(first);
        first.seek(got.told().start());
        await(first.commitAsync(got.messages().get(finished - 1).receipt()));
        await(first.closeAsync());
        return orders;
    }
}
