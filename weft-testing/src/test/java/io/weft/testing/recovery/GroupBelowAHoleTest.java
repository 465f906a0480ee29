package io.weft.testing.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weft.client.TrimmedException;
import io.weft.testing.archive.KeptLog;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A recovery gives up messages that a group has yet to read. */
class GroupBelowAHoleTest {
    @Test
    @ExpectedToFail(
            value = "journal/bugs/group-crosses-recoverys-hole-untold.md",
            withExceptions = AssertionError.class)
    void itsNextMemberIsTold() throws IOException {
        KeptLog log = new KeptLog(DamagedArchive.clusterWithOwnVoters(1));
        DamagedArchive damaged = new DamagedArchive(log);
        log.publish("t", 5);
        log.cluster.await(log.weft.groups().resetAsync("g", 0));
        damaged.lose(damaged.batchesOf(log.sent().get(4)));
        if (damaged.recover().plan().lostPositions().isEmpty()) {
            throw new IllegalStateException("the recovery has given nothing up");
        }
        log.publish("t", 1);

        assertThat(catchThrowable(
                        () -> log.read(log.weft.reader().topics(List.of("t")).group("g"))))
                .isInstanceOf(TrimmedException.class);
    }
}
