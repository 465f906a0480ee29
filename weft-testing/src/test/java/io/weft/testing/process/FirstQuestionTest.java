package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Lag;
import io.weft.client.Publisher;
import io.weft.client.TopicTotal;
import io.weft.client.Weft;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A real connection learns its node's release only from the first answer. A simulated one knows it from the start. */
@Timeout(300)
@Isolated
class FirstQuestionTest {
    @Test
    void oneOfTheLatestReleaseIsAnsweredOnANewConnection(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster =
                LocalCluster.temporary(folder, new Layout().nodes(1).faults(0))) {
            try (Weft weft = cluster.connect();
                    Publisher publisher = weft.publisher().open()) {
                for (int i = 0; i < 10; i++) {
                    publisher.publish("orders", new byte[1]).join();
                }
                weft.groups().reset("g", 1);
                weft.admin().trim(6).join();
            }

            try (Weft weft = cluster.connect()) {
                assertThat(weft.groups().lag("g")).hasValue(new Lag(4, true, Map.of(), 5, true));
            }
            try (Weft weft = cluster.connect()) {
                assertThat(weft.log().topicCountsAsync().join()).isEqualTo(Map.of("orders", new TopicTotal(10, true)));
            }
        }
    }
}
