import static org.apache.kafka.clients.admin.AlterConfigOp.OpType.APPEND;
import static org.apache.kafka.clients.admin.AlterConfigOp.OpType.DELETE;
import static org.apache.kafka.clients.admin.AlterConfigOp.OpType.SET;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Puts the same calls to any cluster that speaks Kafka's protocol, and prints a line for each: its name, a tab, and its answer. */
public final class Script {
    /** Kafka's brokers learn of a change a moment after its answer. */
    private static final long SETTLE_MS = 400;

    private static final int START_MS = 120_000;

    private final String servers;
    private final long startMs;
    private final Admin admin;
    private final KafkaProducer<String, String> producer;

    private Script(String servers, long startMs) {
        this.servers = servers;
        this.startMs = startMs;
        admin = Admin.create(settings("default.api.timeout.ms=10000", "request.timeout.ms=10000"));
        producer = producer();
    }

    /** The arguments are the servers, and the time of day from which timestamps count. */
    public static void main(String[] arguments) throws Exception {
        Script script = new Script(arguments[0], Long.parseLong(arguments[1]));
        get(script.admin.describeCluster(new DescribeClusterOptions().timeoutMs(START_MS)).nodes());
        script.createTopics();
        script.changeSettings();
        script.produceAndFetch();
        script.commit();
        script.addPartitions();
        script.deleteRecords();
        script.deleteTopics();
        script.useIds();
        System.exit(0);
    }

    private void createTopics() {
        change("create", () -> create("orders", 3));
        change("create another", () -> create("noise", 1));
        step("create twice", () -> create("orders", 3));
        step("create twice with a bad setting", () -> create("orders", 3, "colour=red"));
        step("create with a bad name", () -> create("a/b", 1));
        step("create with no partitions", () -> create("bad", 0));
        step("create with 99 replicas", () -> get(admin.createTopics(List.of(new NewTopic("bad", 1, (short) 99))).all()));
        step("create with an assignment", () -> get(admin.createTopics(List.of(new NewTopic("placed", Map.of(0, List.of(1))))).all()));
        step("create with an unknown setting", () -> create("bad", 1, "colour=red"));
        step("create with a bad value", () -> create("bad", 1, "retention.ms=soon"));
        step("create with a bad policy", () -> create("bad", 1, "cleanup.policy=shred"));
        step("create compacted", () -> create("compacted", 1, "cleanup.policy=compact"));
        step("create with LogAppendTime", () -> create("stamped", 1, "message.timestamp.type=LogAppendTime"));
        change("create as Streams repartitions", () -> create("repartition", 2, "cleanup.policy=delete", "retention.ms=-1",
                "segment.bytes=52428800", "message.timestamp.type=CreateTime"));
        change("create as a mirror", () -> create("mirror", 2, "retention.ms=86400000", "retention.bytes=1073741824",
                "compression.type=producer", "max.message.bytes=2000", "min.cleanable.dirty.ratio=0.5"));
        change("create only to check", () -> get(admin.createTopics(List.of(new NewTopic("checked", 2, (short) 1)),
                new CreateTopicsOptions().validateOnly(true)).numPartitions("checked")));
        step("describe what was only checked", () -> describe("checked"));
        step("describe", () -> describe("orders"));
        step("describe a bad name", () -> describe("a/b"));
        step("list", () -> new TreeSet<>(get(admin.listTopics().names())).stream()
                .filter(Set.of("orders", "mirror", "checked", "bad")::contains).toList());
    }

    private void changeSettings() {
        step("settings as created", () -> own("mirror"));
        step("settings of Streams", () -> own("repartition"));
        for (String key : List.of("cleanup.policy", "min.insync.replicas", "message.timestamp.type", "retention.bytes",
                "retention.ms", "compression.type", "max.message.bytes")) {
            step("default " + key, () -> config(topic("orders")).get(key).value());
        }
        step("settings of no topic", () -> own("missing"));
        change("set", () -> alter("mirror", SET, "retention.ms=3600000"));
        change("unset", () -> alter("mirror", DELETE, "retention.bytes="));
        change("append", () -> alter("mirror", APPEND, "cleanup.policy=delete"));
        step("append to no list", () -> alter("mirror", APPEND, "retention.ms=1"));
        step("set a bad value", () -> alter("mirror", SET, "max.message.bytes=big"));
        step("set an unknown setting", () -> alter("mirror", SET, "colour=red"));
        step("set for no topic", () -> alter("missing", SET, "retention.ms=1000"));
        change("set only to check", () -> get(admin.incrementalAlterConfigs(
                Map.of(topic("mirror"), List.of(new AlterConfigOp(new ConfigEntry("retention.ms", "5"), SET))),
                new AlterConfigsOptions().validateOnly(true)).all()));
        step("settings as changed", () -> own("mirror"));
        step("a batch above the topic's limit", () -> send(producer, "mirror", 0, null, "x".repeat(3000), 0).get().offset());
        step("a broker's settings", () -> {
            Config broker = config(new ConfigResource(ConfigResource.Type.BROKER, "1"));
            return List.of("node.id", "num.partitions", "log.cleanup.policy", "auto.create.topics.enable", "min.insync.replicas")
                    .stream().map(key -> broker.get(key).value()).toList();
        });
    }

    private void produceAndFetch() {
        step("bounds while empty", () -> bounds("orders", 0));
        step("produce among other topics", () -> produce(producer, "orders", 3, 0, 12));
        for (String codec : List.of("gzip", "snappy", "lz4", "zstd")) {
            try (KafkaProducer<String, String> packing = producer("compression.type=" + codec, "linger.ms=20")) {
                step("produce with " + codec, () -> produce(packing, "orders", 1, 100, 3));
            }
        }
        try (KafkaProducer<String, String> plain = producer("enable.idempotence=false", "acks=1")) {
            step("produce without idempotence", () -> produce(plain, "orders", 1, 200, 2));
        }
        step("produce a tombstone", () -> send(producer, "orders", 2, "gone", null, 300).get().offset());
        step("produce to a new topic", () -> produce(producer, "implicit", 1, 0, 3));
        for (int partition = 0; partition < 3; partition++) {
            int index = partition;
            step("bounds of " + index, () -> bounds("orders", index));
            step("fetch " + index, () -> fetch("orders", index, 0));
        }
        step("fetch from the middle", () -> fetch("orders", 0, 7));
        step("fetch at the end", () -> fetch("orders", 1, 4));
        step("fetch beyond the end", () -> fetch("orders", 1, 5));
        for (long afterMs : new long[] {0, 4, 150, 1000}) {
            step("offset at " + afterMs + " ms", () -> offset("orders", 0, OffsetSpec.forTimestamp(startMs + afterMs)));
        }
        step("offset of the latest time", () -> offset("orders", 0, OffsetSpec.maxTimestamp()));
    }

    private void commit() {
        TopicPartition first = new TopicPartition("orders", 0);
        step("commit after five", () -> {
            try (KafkaConsumer<String, String> consumer = consumer("group.id=billing", "max.poll.records=5")) {
                consumer.assign(List.of(first));
                consumer.seek(first, 0);
                for (int tries = 0; tries < 100 && consumer.poll(Duration.ofMillis(100)).isEmpty(); ) {
                    tries++;
                }
                consumer.commitSync();
                return "at " + consumer.position(first) + ", lag " + consumer.currentLag(first);
            }
        });
        step("committed", this::committed);
        step("reset", () -> get(admin.alterConsumerGroupOffsets("billing", Map.of(first, new OffsetAndMetadata(2, "note"),
                new TopicPartition("noise", 0), new OffsetAndMetadata(1))).all()));
        step("committed after the reset", this::committed);
        step("delete an offset", () -> get(admin.deleteConsumerGroupOffsets("billing", Set.of(new TopicPartition("noise", 0))).all()));
        step("committed after the deletion", this::committed);
    }

    private void addPartitions() {
        step("partitions to the same number", () -> grow("orders", 3, false));
        step("partitions to fewer", () -> grow("orders", 2, false));
        step("partitions of no topic", () -> grow("missing", 2, false));
        change("partitions only to check", () -> grow("orders", 9, true));
        change("partitions to five", () -> grow("orders", 5, false));
        step("describe with five", () -> describe("orders"));
        step("bounds of a new partition", () -> bounds("orders", 4));
        try (KafkaProducer<String, String> informed = producer()) {
            step("produce to five", () -> produce(informed, "orders", 5, 400, 10));
        }
        step("fetch an old partition", () -> fetch("orders", 1, 0));
        step("fetch a new partition", () -> fetch("orders", 4, 0));
    }

    private void deleteRecords() {
        step("delete records", () -> deleteBefore(0, 6));
        step("bounds after deleting", () -> bounds("orders", 0));
        step("fetch what was deleted", () -> fetch("orders", 0, 5));
        step("fetch what is kept", () -> fetch("orders", 0, 6));
        step("fetch a neighbour", () -> fetch("orders", 1, 0));
        step("offset at a deleted time", () -> offset("orders", 0, OffsetSpec.forTimestamp(startMs)));
        step("delete fewer records", () -> deleteBefore(0, 3));
        step("delete beyond the end", () -> deleteBefore(0, 1000));
        step("delete all records", () -> deleteBefore(2, -1));
        step("bounds after deleting all", () -> bounds("orders", 2));
        step("produce after deleting all", () -> send(producer, "orders", 2, "k", "again", 500).get().offset());
    }

    private void deleteTopics() {
        step("delete no topic", () -> get(admin.deleteTopics(List.of("missing")).all()));
        change("delete", () -> get(admin.deleteTopics(List.of("orders")).all()));
        step("describe after deleting", () -> describe("orders"));
        step("settings after deleting", () -> own("orders"));
        step("committed after deleting the topic", this::committed);
        change("create again", () -> create("orders", 2));
        step("describe again", () -> describe("orders"));
        step("offsets begin at 0 again", () -> offset("orders", 0, OffsetSpec.latest()) == 0);
        try (KafkaProducer<String, String> informed = producer()) {
            step("only new records, densely", () -> {
                long earliest = offset("orders", 0, OffsetSpec.earliest());
                produce(informed, "orders", 1, 600, 3);
                return (offset("orders", 0, OffsetSpec.latest()) - earliest) + " "
                        + records("orders", 0, earliest).stream().map(record -> record.offset() - earliest + ":" + record.value()).toList();
            });
        }
    }

    private void useIds() throws Exception {
        Callable<Uuid> create = () -> {
            Uuid id = get(admin.createTopics(List.of(new NewTopic("by-id", 1, (short) 1))).topicId("by-id"));
            Thread.sleep(SETTLE_MS);
            return id;
        };
        var first = TopicCollection.ofTopicIds(List.of(create.call()));
        step("describe by id", () -> get(admin.describeTopics(first).allTopicIds()).values().iterator().next().name());
        change("delete by id", () -> get(admin.deleteTopics(first).all()));
        Uuid second = create.call();
        step("describe by a former id", () -> get(admin.describeTopics(first).allTopicIds()));
        step("delete by a former id", () -> get(admin.deleteTopics(first).all()));
        step("list the new id", () -> get(admin.listTopics().namesToListings()).get("by-id").topicId().equals(second));
    }

    private static void step(String name, Callable<?> call) {
        Object answer;
        try {
            answer = call.call();
        } catch (Exception e) {
            answer = (e instanceof ExecutionException ? e.getCause() : e).getClass().getSimpleName();
        }
        System.out.println(name + "\t" + (answer == null ? "done" : answer));
    }

    private static void change(String name, Callable<?> call) {
        step(name, () -> {
            Object answer = call.call();
            Thread.sleep(SETTLE_MS);
            return answer;
        });
    }

    private static <T> T get(KafkaFuture<T> future) throws Exception {
        return future.get();
    }

    private static Map<String, String> pairs(String... pairs) {
        return Arrays.stream(pairs).map(pair -> pair.split("=", 2)).collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    }

    private Map<String, Object> settings(String... more) {
        Map<String, Object> settings = new HashMap<>(pairs(more));
        settings.put("bootstrap.servers", servers);
        return settings;
    }

    private KafkaProducer<String, String> producer(String... more) {
        return new KafkaProducer<>(settings(more), new StringSerializer(), new StringSerializer());
    }

    private KafkaConsumer<String, String> consumer(String... more) {
        Map<String, Object> settings = settings(more);
        settings.putAll(pairs("auto.offset.reset=none", "enable.auto.commit=false", "fetch.max.wait.ms=50"));
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    private Object create(String name, int partitions, String... settings) throws Exception {
        return get(admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1).configs(pairs(settings)))).all());
    }

    private String describe(String name) throws Exception {
        TopicDescription topic = get(admin.describeTopics(List.of(name)).allTopicNames()).get(name);
        return topic.partitions().stream().map(each -> each.partition() + ":" + each.replicas().size() + "/" + each.isr().size()).toList()
                + " internal=" + topic.isInternal();
    }

    private static ConfigResource topic(String name) {
        return new ConfigResource(ConfigResource.Type.TOPIC, name);
    }

    private Config config(ConfigResource resource) throws Exception {
        return get(admin.describeConfigs(List.of(resource)).all()).get(resource);
    }

    private List<String> own(String name) throws Exception {
        return config(topic(name)).entries().stream()
                .filter(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
                .map(entry -> entry.name() + "=" + entry.value()).sorted().toList();
    }

    private Object alter(String name, AlterConfigOp.OpType operation, String setting) throws Exception {
        String[] pair = setting.split("=", 2);
        return get(admin.incrementalAlterConfigs(
                Map.of(topic(name), List.of(new AlterConfigOp(new ConfigEntry(pair[0], pair[1]), operation)))).all());
    }

    private Object grow(String name, int partitions, boolean checkOnly) throws Exception {
        return get(admin.createPartitions(Map.of(name, NewPartitions.increaseTo(partitions)),
                new CreatePartitionsOptions().validateOnly(checkOnly)).all());
    }

    private long deleteBefore(int index, long offset) throws Exception {
        TopicPartition partition = new TopicPartition("orders", index);
        return get(admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset))).lowWatermarks().get(partition)).lowWatermark();
    }

    private Future<RecordMetadata> send(
            KafkaProducer<String, String> sender, String topic, int partition, String key, String value, int afterMs) {
        ProducerRecord<String, String> record = new ProducerRecord<>(topic, partition, startMs + afterMs, key, value);
        record.headers().add("after", new byte[afterMs % 3]);
        return sender.send(record);
    }

    /** Goes round the first partitions. Records of another topic lie between, so offsets that were positions would show. */
    private List<String> produce(KafkaProducer<String, String> sender, String topic, int partitions, int first, int count) throws Exception {
        List<Future<RecordMetadata>> sent = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            sent.add(send(sender, topic, i % partitions, i % 4 == 0 ? null : "key-" + i, "v" + (first + i), first + i));
            send(producer, "noise", 0, null, "noise", 0).get();
        }
        List<String> places = new ArrayList<>();
        for (Future<RecordMetadata> each : sent) {
            places.add(each.get().partition() + "@" + each.get().offset());
        }
        return places;
    }

    private long offset(String topic, int index, OffsetSpec which) throws Exception {
        TopicPartition partition = new TopicPartition(topic, index);
        return get(admin.listOffsets(Map.of(partition, which)).partitionResult(partition)).offset();
    }

    private String bounds(String topic, int index) throws Exception {
        return offset(topic, index, OffsetSpec.earliest()) + ".." + offset(topic, index, OffsetSpec.latest());
    }

    private List<String> fetch(String topic, int index, long from) throws Exception {
        return records(topic, index, from).stream()
                .map(record -> record.offset() + ":" + record.key() + "=" + record.value() + " t" + (record.timestamp() - startMs)
                        + " " + Arrays.stream(record.headers().toArray()).map(header -> header.key() + header.value().length).toList())
                .toList();
    }

    /** It polls for a second if it starts at the end or beyond, so that an error can come. */
    private List<ConsumerRecord<String, String>> records(String topic, int index, long from) throws Exception {
        TopicPartition partition = new TopicPartition(topic, index);
        long end = offset(topic, index, OffsetSpec.latest());
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = consumer()) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, from);
            for (int poll = 0; from < end ? consumer.position(partition) < end && poll < 100 : poll < 10; poll++) {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
        }
        return records;
    }

    private Map<String, String> committed() throws Exception {
        Map<String, String> offsets = new TreeMap<>();
        get(admin.listConsumerGroupOffsets("billing").partitionsToOffsetAndMetadata())
                .forEach((partition, offset) -> offsets.put(partition.toString(), offset.offset() + offset.metadata()));
        return offsets;
    }
}
