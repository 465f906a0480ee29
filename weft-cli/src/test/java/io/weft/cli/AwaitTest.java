package io.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.WeftException;
import io.weft.protocol.wire.Failure;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The wait of a command that has begun its change. */
class AwaitTest {
    private final AtomicInteger polls = new AtomicInteger();

    @Test
    void itOutlastsNodesThatDoNotAnswer() throws InterruptedException {
        AdminCommand.await(() -> failOnce(Failure.Code.UNREACHABLE));

        assertThat(polls).hasValue(2);
    }

    @Test
    void itEndsWithTheHistory() {
        assertThatThrownBy(() -> AdminCommand.await(() -> failOnce(Failure.Code.OTHER_HISTORY)))
                .hasCauseInstanceOf(WeftException.class);
    }

    private String failOnce(Failure.Code code) {
        if (polls.getAndIncrement() == 0) {
            throw new CompletionException(new WeftException(code, "no status"));
        }
        return "";
    }
}
