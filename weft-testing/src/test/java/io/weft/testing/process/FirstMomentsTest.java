package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class FirstMomentsTest {
    @Test
    void aPortSpeaksHttpAsSoonAsItIsOpen(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster =
                LocalCluster.temporary(folder, new Layout().nodes(1).faults(0))) {
            LocalNode node = cluster.node(1);
            HttpUser user = new HttpUser(node, "");
            node.kill();
            node.start();

            try (Socket socket = firstConnection(user)) {
                socket.getOutputStream().write("GET /ready HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
                assertThat(new String(socket.getInputStream().readNBytes(12), ISO_8859_1))
                        .matches("HTTP/1.. (503|200)");
            }
        }
    }

    private static Socket firstConnection(HttpUser user) throws IOException, InterruptedException {
        while (true) {
            try {
                return user.connect();
            } catch (ConnectException closed) {
                Thread.sleep(1);
            }
        }
    }
}
