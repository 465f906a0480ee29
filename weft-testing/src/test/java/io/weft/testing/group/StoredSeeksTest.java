package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Reader;
import io.weft.testing.archive.KeptLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a seek accepts is stored even if no time passes after it. */
class StoredSeeksTest extends OnKeptLog {
    private List<Long> kept;

    @BeforeEach
    void publishAroundWhatIsKept() {
        log.create("audit", KeptLog.FOR_EVER);
        log.create("plain", Map.of());
        read(member("audit", "plain"));
        publish("plain", 5);
        kept = publish("audit", 5);
        publish("plain", 5);
    }

    @Test
    void aCommitPassesHiddenMessages() {
        hideAll("plain");
        Reader first = open(member("audit", "plain"));

        first.seek(take(first).told().start());
        await(first.commitAsync());
        await(first.closeAsync());

        read(member("audit", "plain")).assertIs(kept);
        assertThat(log.lag("g").lost()).isZero();
    }

    @Test
    void aCommitPassesATrimThoughTheReaderClosesAtOnce() {
        log.trimAll();
        Reader first = open(member("audit", "plain"));

        first.seek(take(first).told().start());
        await(CompletableFuture.allOf(first.commitAsync(), first.closeAsync()));

        read(member("audit", "plain")).assertIs(kept);
    }

    @Test
    void aCommitStoresNothingOfALaterSeek() {
        hideAll("plain");
        Reader first = open(member("audit", "plain"));
        long start = take(first).told().start();

        CompletableFuture<Void> commit = first.commitAsync();
        first.seek(start);
        await(commit);
        await(first.closeAsync());

        read(member("audit", "plain")).assertTold();
    }

    @Test
    void aBookmarkPassesHiddenMessages() {
        hideAll("plain");
        Reader first = open(reader("audit", "plain").from(0));

        first.seek(take(first).told().start());

        read(reader("audit", "plain").from(first.bookmark())).assertIs(kept);
    }
}
