package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.admin.AccessMessages.KeyId;
import io.weft.protocol.net.netty.PendingHandshakes;
import io.weft.testing.process.Cli;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a socket on the Kafka port may cost a node before it has logged in. */
@Timeout(180)
@Isolated
@Execution(ExecutionMode.SAME_THREAD)
class KafkaLoginTest {
    private static final int MAX_CONNECTIONS = 100;

    @AutoClose
    private static KafkaCluster cluster;

    private static Cli admin;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new KafkaCluster(folder, 1, true, "connections.max=" + MAX_CONNECTIONS);
        admin = Cli.at(cluster.nodes.servers())
                .with("WEFT_CA_FILE", file("ca.pem"))
                .with("WEFT_TOKEN_FILE", file("admin.token"));
    }

    private static Path file(String name) {
        return cluster.nodes.folder().resolve(name);
    }

    private static Line lineOfNewUser(String name, boolean revoked) throws Exception {
        admin.run("certificate " + name + " --dir " + file("")).expect(0);
        admin.run("tokens create " + name + " --certificate --publish " + name).expect(0);
        if (revoked) {
            admin.run("admin revoke " + file(name + ".pem")).expect(0);
            admin.run("tokens revoke " + name).expect(0);
        }
        return SecureLines.open(
                cluster,
                Map.of(
                        SslConfigs.SSL_KEYSTORE_TYPE_CONFIG, "PEM",
                        SslConfigs.SSL_KEYSTORE_CERTIFICATE_CHAIN_CONFIG, Files.readString(file(name + ".pem")),
                        SslConfigs.SSL_KEYSTORE_KEY_CONFIG, Files.readString(file(name + ".key"))));
    }

    @Test
    void aTokenAfterTheFirstVersionOfTheHandshakeGivesItsRights() throws Exception {
        MetadataRequestData request = new MetadataRequestData().setAllowAutoTopicCreation(false);
        request.topics().add(new MetadataRequestData.MetadataRequestTopic().setName("open"));
        request.topics().add(new MetadataRequestData.MetadataRequestTopic().setName("hidden"));
        try (Line line = SecureLines.sendBareToken(
                cluster,
                admin.run("tokens create bare --read open").expect(0).out().strip())) {
            assertThat(line.receiveFrame()).isEmpty();

            assertThat(line.call(request, 9, MetadataResponseData.class).topics())
                    .extracting(topic -> topic.name() + " " + Errors.forCode(topic.errorCode()))
                    .containsExactlyInAnyOrder("open UNKNOWN_TOPIC_OR_PARTITION", "hidden TOPIC_AUTHORIZATION_FAILED");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"wrong", "", "one\0more"})
    void aWrongOneClosesTheConnection(String token) throws Exception {
        try (Line line = SecureLines.sendBareToken(cluster, token)) {
            assertThat(line.isClosedByListener()).isTrue();
        }
    }

    @Test
    void aRevokedCertificateIsTurnedAwayBeforeALargeRequestIsRead() throws Exception {
        try (Line line = lineOfNewUser("former", true)) {
            line.sendBytes(ByteBuffer.allocate(8).putInt(30 << 20).array());

            assertThat(line.isClosedByListener()).isTrue();
        }
    }

    @Test
    void aGoodOneMayBeginWithALargeRequest() throws Exception {
        MetadataRequestData request = new MetadataRequestData().setAllowAutoTopicCreation(false);
        for (int i = 0; i < 400; i++) {
            request.topics().add(new MetadataRequestData.MetadataRequestTopic().setName("x".repeat(200) + i));
        }
        try (Line line = lineOfNewUser("present", false)) {
            assertThat(line.call(request, 9, MetadataResponseData.class).topics())
                    .hasSize(400);
        }
    }

    @Test
    void revokingACaIsRefusedSinceItWouldTurnNobodyAway() throws Exception {
        assertThat(admin.run("admin revoke", file("ca.pem")).expect(2).err()).contains("change the CA");
    }

    @Test
    void certificatesNameTheirIssuersKeyAsStrictClientsAsk() throws Exception {
        byte[] ofCa = KeyId.read(file("ca.pem")).getExtensionValue("2.5.29.14");

        assertThat(KeyId.read(file("node-1.pem")).getExtensionValue("2.5.29.35"))
                .endsWith(Arrays.copyOfRange(ofCa, 4, ofCa.length));
    }

    @Test
    void silentSocketsTakeNoUsersPlace() throws Exception {
        List<Socket> silent = new ArrayList<>();
        try {
            for (int i = 0; i < MAX_CONNECTIONS + PendingHandshakes.SPARE_SOCKETS; i++) {
                silent.add(new Socket("127.0.0.1", cluster.port(1)));
            }
            try (Weft weft = cluster.nodes.connect();
                    Publisher publisher = weft.publisher().open()) {
                assertThat(publisher.publish("orders", new byte[1]).join()).isZero();
            }
            try (Line line = lineOfNewUser("patient", false)) {
                assertThat(line.call(new MetadataRequestData(), 9, MetadataResponseData.class)
                                .brokers())
                        .hasSize(1);
            }
        } finally {
            for (Socket socket : silent) {
                socket.close();
            }
        }
    }
}
