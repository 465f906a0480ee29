package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/** Bare connections over TLS to the first listener of a secure cluster. */
final class SecureLines {
    private SecureLines() {}

    static Line open(KafkaCluster cluster, Map<String, String> key) throws Exception {
        Map<String, String> given = new HashMap<>(key);
        given.put(SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG, "PEM");
        given.put(
                SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG,
                Files.readString(cluster.nodes.folder().resolve("ca.pem")));
        Map<String, Object> settings = new ConfigDef().withClientSslSupport().parse(given);
        try (DefaultSslEngineFactory tls = new DefaultSslEngineFactory()) {
            tls.configure(settings);
            return new Line(tls.sslContext().getSocketFactory().createSocket("127.0.0.1", cluster.port(1)));
        }
    }

    /** As aiokafka and kafka-python 2.0 do. */
    static Line sendBareToken(KafkaCluster cluster, String token) throws Exception {
        Line line = open(cluster, Map.of());
        SaslHandshakeRequestData handshake = new SaslHandshakeRequestData().setMechanism("PLAIN");
        assertThat(line.call(handshake, 0, SaslHandshakeResponseData.class).errorCode())
                .isZero();
        line.sendFrame(("any\0any\0" + token).getBytes(UTF_8));
        return line;
    }

    /** The settings with which Kafka's own clients log in, and any more. */
    static String[] login(KafkaCluster cluster, String token, String... more) {
        return Stream.concat(
                        Stream.of(
                                "security.protocol=SASL_SSL",
                                "ssl.truststore.type=PEM",
                                "ssl.truststore.location="
                                        + cluster.nodes.folder().resolve("ca.pem"),
                                "sasl.mechanism=PLAIN",
                                "sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username=\"any\" password=\""
                                        + token + "\";"),
                        Stream.of(more))
                .toArray(String[]::new);
    }
}
