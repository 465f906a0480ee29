package io.weft.testing.archive;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weft.client.Publisher;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Without an object store, a trim of full disks first needs room on them for the kept topics' files. */
class TrimOfFullDisksTest {
    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, false).set("disk.reserved.bytes", "1MiB"));

    TrimOfFullDisksTest() {
        log.create("audit", KeptLog.FOR_EVER);
    }

    /** Another program takes the reserve here, as groups' commits can. */
    @Test
    @ExpectedToFail(
            value = "journal/bugs/record-kept-message-blocks-trim-of-full-disks.md",
            withExceptions = AssertionError.class)
    void oneKeptMessageDoesNotBlockItWhenTheReserveIsGone() {
        log.publish("audit", 1);
        leave(10 << 20);
        fill();
        log.cluster.machines().forEach(machine -> machine.disk().takeAllFreeSpace(true));

        assertTrims();
    }

    private void fill() {
        Publisher publisher = log.cluster.await(log.weft.publisher().openAsync());
        byte[] noise = new byte[30_000];
        Throwable refusal = catchThrowable(() -> {
            for (int sent = 0; sent < 10_000; sent++) {
                log.world.random().nextBytes(noise);
                log.cluster.await(publisher.publish("plain", noise));
            }
        });
        if (refusal == null || !refusal.getMessage().contains("full")) {
            throw new IllegalStateException("the disks have not filled", refusal);
        }
    }

    private void leave(long freeBytes) {
        log.cluster
                .machines()
                .forEach(machine -> machine.disk().setCapacity(machine.disk().usedBytes() + freeBytes));
    }

    private void assertTrims() {
        long end = log.cluster.status().end();
        CompletableFuture<Long> trim = log.weft.admin().trim(end);
        log.world.runUntil("the trim ends", ofMinutes(5), trim::isDone);
        assertThat(trim).isCompletedWithValue(end);
    }
}
