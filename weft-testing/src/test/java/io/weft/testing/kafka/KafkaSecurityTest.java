package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.wire.Failure;
import io.weft.testing.process.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's clients get the rights of their Weft tokens, and no more. */
@Timeout(180)
@Isolated
class KafkaSecurityTest {
    @AutoClose
    private static KafkaCluster cluster;

    private static Cli admin;
    private static String shop;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new KafkaCluster(folder, 1, true);
        admin = Cli.at(cluster.nodes.servers())
                .with("WEFT_CA_FILE", file("ca.pem"))
                .with("WEFT_TOKEN_FILE", file("admin.token"));
        shop = token("shop --publish orders --read orders --read prices --group shop");
        try (Publisher publisher = cluster.weft.publisher().open()) {
            publisher.publish("payroll", "secret".getBytes(UTF_8)).join();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"__weft_kafka/orders/0", "kafka/1f/12345/orders/0"})
    void noUserCanTakeTheNameUnderWhichListenersWriteAPartition(String name) throws Exception {
        Path file = Files.writeString(file("shop.token"), shop);
        Cli user = Cli.at(cluster.nodes.servers())
                .with("WEFT_CA_FILE", file("ca.pem"))
                .with("WEFT_TOKEN_FILE", file);

        assertThat(user.run("publish --topic orders --name " + name).expect(1).err())
                .contains("Weft's own");
    }

    @Test
    void aTokenGivesItsRightsAndNoOthers() throws Exception {
        try (KafkaProducer<String, String> producer = cluster.producer(login(shop));
                KafkaConsumer<String, String> member = cluster.consumer(login(shop, "group.id=shop"));
                KafkaConsumer<String, String> intruder = cluster.consumer(login(shop, "group.id=finance"));
                Admin tools = cluster.admin(login(shop))) {
            producer.send(new ProducerRecord<>("orders", "tea")).get();
            member.subscribe(List.of("orders"));
            intruder.subscribe(List.of("orders"));

            assertThat(member.poll(Duration.ofSeconds(60)))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("tea");
            assertThat(cluster.fetchAll(List.of(new TopicPartition("__weft_log", 0)), login(shop)))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("tea");
            assertThat(tools.listTopics().names().get()).containsExactly("orders");
            assertThat(tools.describeTopics(
                                    List.of("orders"), new DescribeTopicsOptions().includeAuthorizedOperations(true))
                            .allTopicNames()
                            .get()
                            .get("orders")
                            .authorizedOperations())
                    .contains(AclOperation.READ, AclOperation.WRITE)
                    .doesNotContain(AclOperation.DELETE);
            assertThatThrownBy(() -> intruder.poll(Duration.ofSeconds(60)))
                    .isInstanceOf(GroupAuthorizationException.class);
            assertThatThrownBy(() ->
                            tools.listConsumerGroupOffsets("finance").all().get())
                    .hasCauseInstanceOf(GroupAuthorizationException.class);
            assertThatThrownBy(() -> cluster.fetchAll(List.of(new TopicPartition("payroll", 0)), login(shop)))
                    .isInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(() -> tools.createTopics(List.of(new NewTopic("prices", 1, (short) 1)))
                            .all()
                            .get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            AlterConfigOp purge = new AlterConfigOp(new ConfigEntry("retention.ms", "1"), AlterConfigOp.OpType.SET);
            for (KafkaFuture<Void> change : List.of(
                    tools.deleteTopics(List.of("orders")).all(),
                    tools.createPartitions(Map.of("orders", NewPartitions.increaseTo(9)))
                            .all(),
                    tools.deleteRecords(Map.of(new TopicPartition("orders", 0), RecordsToDelete.beforeOffset(-1)))
                            .all(),
                    tools.incrementalAlterConfigs(
                                    Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "orders"), List.of(purge)))
                            .all())) {
                assertThatThrownBy(change::get).hasCauseInstanceOf(TopicAuthorizationException.class);
            }
        }
    }

    @Test
    void topicsCountAgainstTheQuotaOfWhoeverCreatesThem() throws Exception {
        String token = token("maker --publish made.*");
        assertThat(admin.run("admin quota maker topics=2").expect(0).out()).containsPattern("topics +2 +maker");
        admin.run("admin quota maker topics=many").expect(2);
        try (KafkaProducer<String, String> producer = cluster.producer(login(token));
                Admin tools = cluster.admin(login(token))) {
            producer.send(new ProducerRecord<>("made.1", "tea")).get();
            tools.createTopics(List.of(new NewTopic("made.2", 1, (short) 1)))
                    .all()
                    .get();

            assertThatThrownBy(() -> tools.createTopics(List.of(new NewTopic("made.3", 1, (short) 1)))
                            .all()
                            .get())
                    .hasMessageContaining("weft admin quota");
        }
    }

    /** A busy machine can only make each take longer. */
    @Test
    void ratesHoldBackProducersAndConsumersAndLoseNothing() throws Exception {
        String token = token("metered --publish readings --read readings");
        admin.run("admin quota metered publish.rate=1MB read.rate=1MB").expect(0);
        long startNs = System.nanoTime();
        try (KafkaProducer<String, String> producer = cluster.producer(login(token))) {
            for (int i = 0; i < 500; i++) {
                producer.send(new ProducerRecord<>("readings", 0, null, "x".repeat(10_000)));
            }
        }
        long producedNs = System.nanoTime();

        assertThat(cluster.fetchAll(List.of(new TopicPartition("readings", 0)), login(token)))
                .hasSize(500);
        assertThat(List.of(producedNs - startNs, System.nanoTime() - producedNs))
                .allMatch(ns -> ns > 3_500_000_000L);
    }

    @Test
    void aFileThatItsQuotaTakesLongerThanTheTimeoutForIsPublishedWhole() throws Exception {
        Path token = Files.writeString(file("loader.token"), token("loader --publish loads"));
        admin.run("admin quota loader publish.rate=2MB").expect(0);

        admin.with("WEFT_TOKEN_FILE", token)
                .feed(("x".repeat(999) + "\n").repeat(18_000), "publish --topic loads --timeout 6")
                .expect(0);
    }

    @Test
    void soIsOneUnderAQuotaThatCarriesNoFullBatchInThatTime() throws Exception {
        Path token = Files.writeString(file("drip.token"), token("drip --publish drips"));
        admin.run("admin quota drip publish.rate=50kB").expect(0);

        admin.with("WEFT_TOKEN_FILE", token)
                .feed(("x".repeat(99) + "\n").repeat(10_000), "publish --topic drips --timeout 6")
                .expect(0);
    }

    /** The first record takes ten seconds of the quota. The second would take minutes, and hides the close behind it. */
    @Test
    void aRequestThatHasTimedOutInItsWaitTakesNoneOfTheQuota() throws Exception {
        String token = token("rushed --publish hurry --read hurry");
        String[] patient = login(token);
        String[] hasty = login(token, "request.timeout.ms=2000", "retries=0", "max.request.size=8000000");
        admin.run("admin quota rushed publish.rate=50kB").expect(0);
        try (KafkaProducer<String, String> first = cluster.producer(patient);
                KafkaProducer<String, String> second = cluster.producer(hasty)) {
            second.partitionsFor("hurry");
            first.send(new ProducerRecord<>("hurry", 0, null, "x".repeat(500_000)))
                    .get();
            assertThatThrownBy(second.send(new ProducerRecord<>("hurry", 0, null, "y".repeat(7_000_000)))::get)
                    .isInstanceOf(ExecutionException.class);
            for (int i = 0; i < 2; i++) {
                first.send(new ProducerRecord<>("hurry", 0, null, "z".repeat(100_000)))
                        .get(60, TimeUnit.SECONDS);
            }
        }

        assertThat(cluster.fetchAll(List.of(new TopicPartition("hurry", 0)), patient)
                        .size())
                .isEqualTo(3);
    }

    @Test
    void aLimitedReaderOfTheWholeLogIsToldOfItsOwnLossesOnly() throws Exception {
        String token = token("limited --read mine");
        TopicPartition whole = new TopicPartition("__weft_log", 0);
        long lost;
        try (Publisher publisher = cluster.weft.publisher().open()) {
            lost = publisher.publish("mine", "lost".getBytes(UTF_8)).join();
            publisher.publish("payroll", "secret".getBytes(UTF_8)).join();
            cluster.weft
                    .admin()
                    .trim(publisher.publish("mine", "kept".getBytes(UTF_8)).join())
                    .join();
        }

        try (KafkaConsumer<String, String> consumer = cluster.consumer(login(token, "auto.offset.reset=none"))) {
            consumer.assign(List.of(whole));
            consumer.seek(whole, lost);
            assertThatThrownBy(() -> consumer.poll(Duration.ofSeconds(60)))
                    .isInstanceOf(OffsetOutOfRangeException.class);
            consumer.seek(whole, lost + 1);
            assertThat(consumer.poll(Duration.ofSeconds(60)))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("kept");
            assertThat(consumer.beginningOffsets(List.of(whole))).containsEntry(whole, lost + 1);
        }
    }

    @Test
    void theLagOfALimitedGroupInTheWholeLogCountsOnlyWhatItMayRead() throws Exception {
        String token = token("narrow --read narrow-* --group narrow");
        TopicPartition whole = new TopicPartition("__weft_log", 0);
        try (Publisher publisher = cluster.weft.publisher().open();
                KafkaConsumer<String, String> limited = cluster.consumer(login(token, "group.id=narrow"))) {
            long read = publisher.publish("narrow-a", new byte[1]).join();
            Map<TopicPartition, OffsetAndMetadata> commit = Map.of(whole, new OffsetAndMetadata(read + 1));
            limited.commitSync(commit);
            Stream.of("narrow-a", "payroll", "narrow-b", "payroll", "payroll")
                    .forEach(topic -> publisher.publish(topic, new byte[1]).join());

            assertThat(cluster.weft.groups().lag("narrow").orElseThrow().messages())
                    .isEqualTo(2);

            try (KafkaConsumer<String, String> full =
                    cluster.consumer(login(token("broad --read * --group narrow"), "group.id=narrow"))) {
                full.commitSync(commit);
            }
            assertThat(cluster.weft.groups().lag("narrow").orElseThrow().messages())
                    .isGreaterThanOrEqualTo(5);
        }
    }

    /** Such clients get past the metadata, so these are the checks of produce and fetch themselves. */
    @Test
    void whatIsSentWithoutAcknowledgementsOutlivesTheEndOfTls() throws Exception {
        String token = token("hasty --publish hasty");
        try (Reader reader = cluster.weft.reader().topics("hasty").open()) {
            for (int round = 0; round < 5; round++) {
                try (KafkaProducer<String, String> producer = cluster.producer(login(token, "acks=0", "linger.ms=0"))) {
                    producer.send(new ProducerRecord<>("hasty", "gone"));
                }
                assertThat(reader.poll(Duration.ofSeconds(30))).hasSize(1);
            }
        }
    }

    @Test
    void theRightToPublishIsNotTheRightToReadNorTheReverse() throws Exception {
        String clerk = token("clerk --publish payroll --read ledger");
        try (Publisher publisher = cluster.weft.publisher().open()) {
            publisher.publish("ledger", new byte[0]).join();
        }
        while (!cluster.weft.topics().containsAll(List.of("ledger", "payroll"))) {
            Thread.sleep(20);
        }
        try (KafkaProducer<String, String> producer = cluster.producer(login(clerk));
                KafkaConsumer<String, String> consumer = cluster.consumer(login(clerk))) {
            consumer.assign(List.of(new TopicPartition("payroll", 0)));
            consumer.seek(new TopicPartition("payroll", 0), 0);

            assertThatThrownBy(() -> consumer.poll(Duration.ofSeconds(60)))
                    .isInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("ledger", "forged"))
                            .get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void theRightToAllGroupsDoesNotCoverTheNumbersOfPartitions() throws Exception {
        try (Weft all = Weft.builder(cluster.nodes.servers())
                .token(file("ca.pem"), token("groups --group *"))
                .connect()) {
            Map<String, Offset> counts = Map.of("future", new Offset(1, ""));
            all.groups().commitOffsets("ordinary", 1, counts);

            assertThatThrownBy(() -> all.groups().commitOffsets("__weft_partitions", Long.MAX_VALUE, counts))
                    .isInstanceOfSatisfying(
                            WeftException.class, e -> assertThat(e.code()).isEqualTo(Failure.Code.DENIED));
        }
    }

    @Test
    void nobodyElseGetsInAndARevocationEndsAConnection() throws Exception {
        String brief = token("brief --read *");
        try (Admin wrong = cluster.admin(login("wrong"));
                Admin anonymous = cluster.admin(login(shop, "security.protocol=SSL"));
                Admin revoked = cluster.admin(login(brief));
                Line plain = new Line(cluster.port(1))) {
            plain.send(new MetadataRequestData(), 9);

            assertThatThrownBy(() -> plain.receive(MetadataResponseData.class))
                    .isInstanceOfAny(IOException.class, RuntimeException.class);
            assertThatThrownBy(() -> wrong.listTopics().names().get())
                    .hasCauseInstanceOf(SaslAuthenticationException.class);
            assertThatThrownBy(() -> anonymous
                            .listTopics(new ListTopicsOptions().timeoutMs(1500))
                            .names()
                            .get())
                    .hasCauseInstanceOf(TimeoutException.class);
            assertThat(revoked.listTopics().names().get()).isNotNull();
            admin.run("tokens revoke brief").expect(0);
            assertThatThrownBy(() -> {
                        while (true) {
                            revoked.listTopics().names().get();
                        }
                    })
                    .hasCauseInstanceOf(SaslAuthenticationException.class);
        }
    }

    private static String[] login(String token, String... more) {
        return SecureLines.login(cluster, token, more);
    }

    private static String token(String nameAndRights) throws IOException {
        return admin.run("tokens create " + nameAndRights).expect(0).out().strip();
    }

    private static Path file(String name) {
        return cluster.nodes.folder().resolve(name);
    }
}
