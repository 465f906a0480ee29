import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.client.WeftBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * The clients of bench/crowd. Arguments: publisher, java, kafka or http; their number; a name; servers; the CA; the token's file.
 *
 * <p>A message is the time at which it was sent. Five times a second this prints the time of the latest acknowledgement, or that of the
 * newest message which half, 90% and all of the readers have. It ends if a reader finds a gap.
 */
public final class Crowd {
    private static final String TOPIC = "ticks";
    private static final Duration POLL = Duration.ofSeconds(5);
    private static final Pattern LINE = Pattern.compile("\"position\": ?(\\d+).*\"value\": ?\"(\\d+)\"");

    private final String name;
    private final String servers;
    private final Path ca;
    private final String token;
    private final AtomicLongArray newestMs;
    private final AtomicLongArray next;
    private final Semaphore starting = new Semaphore(Integer.getInteger("starting", 100));

    private interface Client {
        void run(int index) throws Exception;
    }

    private Crowd(String[] args) throws IOException {
        newestMs = new AtomicLongArray(Integer.parseInt(args[1]));
        next = new AtomicLongArray(newestMs.length());
        name = args[2];
        servers = args[3];
        ca = Path.of(args[4]);
        token = Files.exists(ca) ? Files.readString(Path.of(args[5])).strip() : "";
    }

    public static void main(String[] args) throws Exception {
        Crowd crowd = new Crowd(args);
        Client client = switch (args[0]) {
            case "publisher" -> crowd::publish;
            case "java" -> crowd::readWeft;
            case "kafka" -> crowd::readKafka;
            default -> crowd::readHttp;
        };
        new Thread(() -> IntStream.range(0, crowd.next.length()).forEach(index -> crowd.start(client, index))).start();
        while (true) {
            Thread.sleep(200);
            long[] all = IntStream.range(0, crowd.next.length()).mapToLong(crowd.newestMs::get).sorted().toArray();
            System.out.println(all[all.length / 2] + " " + all[all.length / 10] + " " + all[0]);
        }
    }

    private void start(Client client, int index) {
        starting.acquireUninterruptibly();
        new Thread(() -> {
            while (true) {
                try {
                    Thread.sleep(200);
                    client.run(index);
                } catch (Exception e) {
                    System.err.println(e);
                }
            }
        }).start();
    }

    private void onMessage(int index, long place, String sentMs) {
        if (newestMs.get(index) == 0) {
            starting.release();
        } else if (place > next.get(index)) {
            System.err.println("A gap from " + next.get(index) + " to " + place);
            System.exit(1);
        }
        next.set(index, place + 1);
        newestMs.accumulateAndGet(index, Long.parseLong(sentMs), Math::max);
    }

    private Weft connect() {
        WeftBuilder builder = Weft.builder(servers).threads(1);
        return (token.isEmpty() ? builder : builder.token(ca, token)).connect();
    }

    private void publish(int index) throws InterruptedException {
        try (Weft weft = connect(); Publisher publisher = weft.publisher().open()) {
            while (!publisher.hasEnded()) {
                publisher.publish(TOPIC, Long.toString(System.currentTimeMillis()).getBytes(UTF_8)).join();
                newestMs.set(index, System.currentTimeMillis());
                Thread.sleep(1000);
            }
        }
    }

    private void readWeft(int index) {
        try (Weft weft = connect(); Reader reader = weft.reader().group(name + index).bufferBytes(1 << 20).open()) {
            for (int polls = index; ; polls++) {
                reader.poll(POLL, message -> onMessage(index, message.position(), UTF_8.decode(message.value()).toString()));
                if (polls % 5 == 0) {
                    reader.commitAsync();
                }
            }
        }
    }

    private void readKafka(int index) {
        Map<String, Object> settings = new HashMap<>(Map.of(
                "bootstrap.servers", servers,
                "group.id", name + index,
                "auto.offset.reset", "earliest",
                "enable.metrics.push", false,
                "security.protocol", "SASL_SSL",
                "ssl.truststore.type", "PEM",
                "ssl.truststore.location", ca.toString(),
                "sasl.mechanism", "PLAIN",
                "sasl.jaas.config", "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"any\" password=\"" + token + "\";"));
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition(TOPIC, 0)));
            while (true) {
                consumer.poll(POLL).forEach(record -> onMessage(index, record.offset(), record.value()));
            }
        }
    }

    /** As a script would: it waits ten seconds for an answer, and resumes no TLS session. */
    private void readHttp(int index) throws Exception {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        try (InputStream in = Files.newInputStream(ca)) {
            trusted.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        String[] all = servers.split(",");
        String[] server = all[ThreadLocalRandom.current().nextInt(all.length)].split(":");
        try (Socket socket = tls.getSocketFactory().createSocket(server[0], Integer.parseInt(server[1]))) {
            socket.setSoTimeout(10_000);
            socket.getOutputStream().write(("GET /v1/messages?follow=true&from=" + next.get(index)
                    + " HTTP/1.1\r\nHost: " + server[0] + "\r\nAuthorization: Bearer " + token + "\r\n\r\n").getBytes(UTF_8));
            BufferedReader answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            if (String.valueOf(answer.readLine()).contains(" 200 ")) {
                answer.lines().takeWhile(line -> !line.equals("0")).map(LINE::matcher).filter(Matcher::find)
                        .forEach(line -> onMessage(index, Long.parseLong(line.group(1)), line.group(2)));
            }
        }
    }
}
