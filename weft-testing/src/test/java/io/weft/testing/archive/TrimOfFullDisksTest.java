package io.weft.testing.archive;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weft.client.Publisher;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Without an object store, a trim of full disks first needs room on them for the kept topics' files. */
class TrimOfFullDisksTest {
    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, false).set("disk.reserved.bytes", "1MiB"));

    TrimOfFullDisksTest() {
        log.create("audit", KeptLog.FOR_EVER);
    }

    @Test
    void whatATrimNeedsIsCopiedWhileTheDisksStillHaveRoom() {
        leave(10 << 20);
        log.publish("audit", 100);
        fill(ofMillis(200));
        log.cluster.machines().forEach(machine -> machine.disk().takeAllFreeSpace(true));

        assertTrims();
        assertThat(log.read("audit")).isEqualTo(log.sent("audit"));
    }

    @Test
    void roomyDisksGetNoSuchCopy() {
        log.publish("audit", 100);
        log.world.run(ofSeconds(60));

        assertThat(log.awaitArchive("it is in use", archive -> true).bytes()).isZero();
    }

    /** Another program takes the reserve here, before any broker has reported that its disk is filling. */
    @Test
    @ExpectedToFail(
            value = "journal/bugs/record-kept-message-blocks-trim-of-full-disks.md",
            withExceptions = AssertionError.class)
    void oneKeptMessageDoesNotBlockItWhenTheReserveIsGone() {
        log.publish("audit", 1);
        leave(10 << 20);
        fill(Duration.ZERO);
        log.cluster.machines().forEach(machine -> machine.disk().takeAllFreeSpace(true));

        assertTrims();
        assertThat(log.read("audit")).isEqualTo(log.sent("audit"));
    }

    private void fill(Duration pause) {
        Publisher publisher = log.cluster.await(log.weft.publisher().openAsync());
        byte[] noise = new byte[30_000];
        Throwable refusal = catchThrowable(() -> {
            for (int sent = 0; sent < 10_000; sent++) {
                log.world.random().nextBytes(noise);
                log.cluster.await(publisher.publish("plain", noise));
                if (!pause.isZero()) {
                    log.world.run(pause);
                }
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
