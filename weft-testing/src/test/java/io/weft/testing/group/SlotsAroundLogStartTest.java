package io.weft.testing.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.testing.archive.KeptLog;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member of a replaying group has some slots in a compacted topic's files, and others in the log, which still has the dropped tombstones. */
class SlotsAroundLogStartTest extends OnKeptLog {
    private final Set<String> keys = new HashSet<>();

    @ParameterizedTest
    @CsvSource({"false,false,false", "false,true,false", "true,true,false", "false,true,true", "true,true,true"})
    void itGetsTheTrueState(boolean dropsPlain, boolean restarts, boolean trimmedAgain) {
        log.create("state", Map.of("compact", "true", "delete.retention.ms", "1000"));
        log.create("plain", Map.of());
        publish("state", 30);
        for (int bytes : new int[] {10, 0}) {
            for (int key = 0; key < 20; key++) {
                log.send("state", "gone-" + key, bytes);
            }
        }
        for (int key = 0; key < 20; key++) {
            log.send("state", "last-" + key, 10);
        }
        run(60);
        await(log.weft.admin().trim(30));
        Reader stays = open(member("state", "plain").sharedByKey());
        Reader leaves = open(member("state", "plain").sharedByKey());
        run(1);
        apply(take(stays, 1));
        apply(take(leaves, 1));
        await(leaves.commitAsync());
        Got inLog;
        do {
            inLog = take(stays, 1);
            apply(inLog);
        } while (inLog.positions().get(0) < 30);
        assertThat(keys).noneMatch(key -> key.startsWith("gone"));
        await(stays.commitAsync());
        await(leaves.closeAsync());
        if (restarts) {
            await(stays.closeAsync());
            if (trimmedAgain) {
                log.trimAll();
            }
            stays = open((dropsPlain ? member("state") : member("state", "plain")).sharedByKey());
        }

        apply(take(stays));

        assertThat(keys)
                .hasSameElementsAs(KeptLog.live(log.sent("state")).stream()
                        .map(KeptLog.Sent::key)
                        .toList());
    }

    @Test
    void aGroupThatGotThoseValuesBeforeTheCleaningIsToldOnceTheLogLosesTheirTombstones() {
        log.create("state", Map.of("compact", "true", "delete.retention.ms", "1000"));
        publish("state", 20);
        Reader stays = open(member("state", "plain").sharedByKey());
        Reader leaves = open(member("state", "plain").sharedByKey());
        run(1);
        for (Reader member : List.of(stays, leaves)) {
            apply(take(member, 3));
            await(member.commitAsync());
        }
        await(leaves.closeAsync());
        await(stays.closeAsync());
        keys.forEach(key -> log.send("state", key, 0));
        run(60);
        log.trimAll();

        read(member("state", "plain").sharedByKey()).assertTold();
    }

    private void apply(Got got) {
        assertThat(got.told()).isNull();
        assertThat(got.messages()).isNotEmpty();
        for (Message message : got.messages()) {
            String key = new String(message.key(), UTF_8);
            if (message.value() == null) {
                keys.remove(key);
            } else {
                keys.add(key);
            }
        }
    }
}
