package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.cli.keys.Authority;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.admin.AccessMessages.KeyId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** PEM files work as editors and other tools save them. In a form, {@code %1$s} is the certificate and {@code %2$s} its key. */
@Timeout(300)
@Isolated
class CertificateFilesTest {
    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"\uFEFF%1$s", "%1$s%2$s", "%2$s%1$s", "Bag Attributes\r\n  name: é\r\n%1$s\r\n"})
    void aCertificateHasTheSameKeyInEachForm(String form) throws IOException {
        Authority.create(folder, "test").issueClient("meter");
        KeyId key = KeyId.of(folder.resolve("meter.pem"));

        save(folder, "meter", form);

        assertThat(KeyId.of(folder.resolve("meter.pem"))).isEqualTo(key);
    }

    @Test
    void anAuthorityOpensWithByteOrderMarks() throws IOException {
        Authority.create(folder, "test");
        save(folder, "ca", "\uFEFF%1$s");
        Files.writeString(folder.resolve("ca.key"), "\uFEFF" + Files.readString(folder.resolve("ca.key")));

        Authority.open(folder).issueClient("meter");

        assertThat(KeyId.read(folder.resolve("meter.pem")).getIssuerX500Principal())
                .isEqualTo(KeyId.read(folder.resolve("ca.pem")).getSubjectX500Principal());
    }

    @Test
    void aKeyAloneIsNoCertificate() throws IOException {
        Authority.create(folder, "test");

        assertThatThrownBy(() -> KeyId.of(folder.resolve("ca.key"))).hasMessageContaining("is not a certificate");
    }

    @Test
    void nodesServeWithSuchFiles() throws Exception {
        try (LocalCluster cluster =
                LocalCluster.temporary(folder, new Layout().faults(1).secure(true))) {
            cluster.down();
            save(cluster.folder(), "ca", "\uFEFF%1$s");
            List<String> forms = List.of("\uFEFF%1$s", "%1$s%2$s", "%2$s%1$s");
            for (int node = 1; node <= forms.size(); node++) {
                save(cluster.folder(), "node-" + node, forms.get(node - 1));
            }
            cluster.up();

            try (Weft weft = cluster.connect();
                    Publisher publisher = weft.publisher().open()) {
                assertThat(publisher.publish("topic", new byte[1]).get(60, TimeUnit.SECONDS))
                        .isZero();
            }
        }
    }

    private static void save(Path folder, String name, String form) throws IOException {
        Path file = folder.resolve(name + ".pem");
        Files.writeString(
                file, form.formatted(Files.readString(file), Files.readString(folder.resolve(name + ".key"))));
    }
}
