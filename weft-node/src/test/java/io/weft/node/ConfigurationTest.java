package io.weft.node;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.core.host.NodeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigurationTest {
    private static final String PLAIN = "cluster.id = c\nseeds = 127.0.0.1:1\nnode.id = 7\n";

    @TempDir
    private Path folder;

    @Test
    void howAFileWasSavedMakesNoDifference() throws IOException {
        Configuration plain = load(PLAIN.getBytes(UTF_8));
        String odd = "\uFEFF# a node\r\n\r\n\tcluster.id=c  \r\n  seeds\u00a0=\t127.0.0.1:1 # the voter\rnode.id   =7";
        for (byte[] saved : List.of(odd.getBytes(UTF_8), odd.getBytes(UTF_16LE), PLAIN.getBytes(UTF_16))) {
            assertThat(load(saved)).isEqualTo(plain);
        }
        assertThat(load((PLAIN + "roles = root,\u00a0broker").getBytes(UTF_8)))
                .isEqualTo(load((PLAIN + "roles = root, broker").getBytes(UTF_8)));
        assertThat(plain.path(ProcessSettings.DATA_DIR)).isEqualTo(folder.resolve("data"));
    }

    @Test
    void flagsBeatTheEnvironmentWhichBeatsTheFile() throws IOException {
        Path file = Files.writeString(folder.resolve("node.conf"), PLAIN);
        Map<String, String> environment = Map.of("WEFT_NODE_ID", "8", "WEFT_SERVER", "not a setting");
        assertThat(Configuration.load(file, environment, Map.of()).settings().get(NodeSettings.NODE_ID))
                .isEqualTo(8);
        assertThat(Configuration.load(file, environment, Map.of("node.id", "9"))
                        .settings()
                        .get(NodeSettings.NODE_ID))
                .isEqualTo(9);
    }

    @Test
    void whateverIsWrongIsNamed() {
        assertRefused("retention.byte = 1GB", "'retention.byte'. Did you mean retention.bytes?");
        assertRefused("data.dir = \"/var/lib/weft\"", "line 4: write the value of data.dir without quotes");
        assertRefused("retention.time = 5", "retention.time is '5': expected a duration");
        assertRefused("node.id = 8", "line 4: node.id is set twice");
        assertRefused("just words", "line 4: expected KEY = VALUE");
        assertRefused("listen = 7400", "listen: expected HOST:PORT");
        assertRefused("root.dir = /a,/b", "root.dir is '/a,/b': expected one folder");
        assertRefused("data.dir = /a,/b/../a", "expected different folders");
        assertRefused("data.dir = /a,", "expected different folders");
        assertRefused("root.dir = a, b", "root.dir is 'a, b': expected one folder");
        assertRefused("faults = 0\nracks.min = 2", "remove racks.min");
        assertRefused("tls.ca = ca.pem", "Set all three");
        assertThatThrownBy(() -> load(new byte[0])).hasMessageContaining("cluster.id is missing");
    }

    @Test
    void aFileMayStillHaveTheKeysOfAnEarlierRelease() throws IOException {
        Configuration old = load((PLAIN + "relay.ring.size = 16\nrelay.stripe.positions = 4096").getBytes(UTF_8));
        assertThat(old.settings().get(NodeSettings.NODE_ID)).isEqualTo(7);
    }

    @Test
    void listeningBeyondLoopbackTakesSecurityOrAnExplicitWaiver() throws IOException {
        String open = "listen = 0.0.0.0:7400\nadvertise = 127.0.0.1:7400\n";
        assertRefused(open, "insecure=true");
        assertRefused("listen = 0.0.0.0:7400\ninsecure = true", "set advertise");
        assertThat(load((PLAIN + open + "insecure = true").getBytes(UTF_8)).isSecure())
                .isFalse();
        assertThat(load((PLAIN + open + "tls.ca = a\ntls.cert = b\ntls.key = c").getBytes(UTF_8))
                        .isSecure())
                .isTrue();
    }

    private void assertRefused(String lines, String words) {
        assertThatThrownBy(() -> load((PLAIN + lines).getBytes(UTF_8))).hasMessageContaining(words);
    }

    private Configuration load(byte[] bytes) throws IOException {
        return Configuration.load(Files.write(folder.resolve("node.conf"), bytes), Map.of(), Map.of());
    }
}
