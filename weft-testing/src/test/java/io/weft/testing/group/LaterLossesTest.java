package io.weft.testing.group;

import io.weft.client.Reader;
import io.weft.testing.archive.KeptLog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a reader has accepted, by a seek or by being new, covers no loss that comes afterwards. */
class LaterLossesTest extends OnKeptLog {
    @Test
    void aSeekPastALossAcceptsNothingThatGoesWhileTheReaderIsCutOff() {
        log.create("t", KeptLog.FOR_EVER);
        publish("t", 10);
        hideAll("t");
        Reader reader = open(log.cluster.client("far").reader().topics("t").from(0));
        Got got = take(reader);
        got.assertTold();

        log.world.network().partition(List.of(log.cluster.clientMachine("far")), log.cluster.machines());
        reader.seek(got.told().start());
        publish("t", 10);
        hideAll("t");
        log.world.network().heal();
        run(10);

        take(reader).assertTold();
    }

    @Test
    void aGroupThatWasHandedValuesIsNotNewThoughItHasNotCommitted() {
        log.create("t", Map.of("compact", "true", "delete.retention.ms", "1000"));
        List<Long> values = publish("t", 10);
        read(member("t")).assertIs(values);
        log.send("t", "key-0", 0);
        log.send("t", "last", 10);
        run(60);
        log.trimAll();

        read(member("t")).assertTold();
    }
}
