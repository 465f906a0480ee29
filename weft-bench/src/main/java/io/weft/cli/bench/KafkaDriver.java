package io.weft.cli.bench;

import io.weft.cli.check.Outcome;
import io.weft.cli.check.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Drives anything that speaks Kafka's protocol, through Kafka's own client, on the workload's first topic.
 *
 * <p>It gives Kafka its best case. Publishers share a pool of producers, so their batches merge. Each batch goes whole
 * to the next partition in turn, whatever its keys, so the load is even. A position is a partition and an offset.
 */
final class KafkaDriver implements Driver {
    static final int OFFSET_BITS = 40;

    private final KafkaOptions options;
    private final String topic;
    private final int partitions;
    private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
    private final AtomicInteger opened = new AtomicInteger();
    private final Map<String, KafkaGroup> groups = new ConcurrentHashMap<>();
    private final boolean replay;

    KafkaDriver(KafkaOptions options, Workload workload) {
        this.options = options;
        replay = workload.get(Workload.REPLAY);
        if (workload.get(Workload.TOPICS) > 1
                || workload.get(Workload.READ_TOPICS) > 0
                || !workload.get(Workload.GROUP).isEmpty()) {
            throw new IllegalArgumentException(
                    "the Kafka driver has one topic, and groups of its own; leave out topics, read-topics and group");
        }
        topic = Mix.topics(workload).get(0);
        partitions = createTopic();
        Map<String, Object> settings = new HashMap<>(options.common());
        settings.put("acks", "all");
        settings.put("enable.idempotence", "true");
        settings.put("linger.ms", "1");
        settings.put("batch.size", 256 << 10);
        settings.put("buffer.memory", 256L << 20);
        settings.put("max.request.size", 8 << 20);
        settings.put("send.buffer.bytes", -1);
        settings.put("compression.type", workload.get(Workload.COMPRESSION));
        settings.putAll(options.producerSettings);
        int publishers = workload.get(Workload.PUBLISHERS);
        int count = workload.get(Workload.OWN_CONNECTIONS) ? publishers : Math.min(publishers, options.producers);
        while (producers.size() < count) {
            producers.add(new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()));
        }
        producers.parallelStream().forEach(producer -> producer.partitionsFor(topic));
    }

    private int createTopic() {
        try (Admin admin = Admin.create(options.common())) {
            NewTopic wanted = new NewTopic(topic, options.partitions, options.copies).configs(options.topicSettings);
            Throwable failure = admin.createTopics(List.of(wanted))
                    .all()
                    .toCompletionStage()
                    .handle((done, thrown) -> thrown)
                    .toCompletableFuture()
                    .join();
            if (failure == null) {
                return options.partitions;
            }
            if (!(failure instanceof TopicExistsException)) {
                throw new IllegalStateException("cannot create a topic at " + options.servers + ": "
                        + failure.getMessage() + " Check --kafka and --kafka-copies");
            }
            int existing = admin.describeTopics(List.of(topic))
                    .allTopicNames()
                    .toCompletionStage()
                    .thenApply(topics ->
                            topics.values().iterator().next().partitions().size())
                    .toCompletableFuture()
                    .join();
            if (existing != options.partitions) {
                throw new IllegalStateException(
                        topic + " has " + existing + " partitions already; delete it or change --kafka-partitions");
            }
            return existing;
        }
    }

    @Override
    public String name() {
        return "kafka";
    }

    @Override
    public Set<Promise> waived() {
        Set<Promise> waived = EnumSet.of(Promise.ATOMIC_BATCHES, Promise.READABLE_AT_ONCE);
        if (partitions > 1) {
            waived.addAll(List.of(Promise.PUBLISHER_ORDER, Promise.OUTCOME_ORDER, Promise.REAL_TIME_ORDER));
            waived.addAll(List.of(Promise.NO_GAPS, Promise.GROUPS_SKIP_NOTHING));
        }
        return waived;
    }

    @Override
    public CompletableFuture<Sender> openSender() {
        return CompletableFuture.completedFuture(new KafkaSender(opened.getAndIncrement()));
    }

    /** Members split the partitions. Only those of a group use the group protocol, and commit. */
    @Override
    public Source openSource(Subscription subscription, int member) {
        if (subscription.members() > partitions
                || subscription.members() > 1 && subscription.kind() == Workload.Read.GROUP) {
            throw new IllegalArgumentException("on Kafka, members need --read shares or shared, and a partition each");
        }
        KafkaGroup group = subscription.kind().commits()
                ? groups.computeIfAbsent(subscription.name(), name -> new KafkaGroup(name, subscription.members()))
                : null;
        List<TopicPartition> wanted = IntStream.range(0, partitions)
                .filter(partition -> group != null || partition % subscription.members() == member)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
        return new KafkaSource(options, wanted, partitions == 1, replay, group, member);
    }

    @Override
    public OptionalLong end() {
        return OptionalLong.empty();
    }

    @Override
    public OptionalDouble heldShare() {
        return OptionalDouble.empty();
    }

    @Override
    public void close() {
        producers.forEach(producer -> producer.close(Duration.ofSeconds(1)));
    }

    private final class KafkaSender implements Sender {
        private final KafkaProducer<byte[], byte[]> producer;
        private final List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
        private int partition;

        KafkaSender(int number) {
            producer = producers.get(number % producers.size());
            partition = number % partitions;
        }

        @Override
        public void add(int tag, byte @Nullable [] key, byte[] value, int length) {
            records.add(new ProducerRecord<>(
                    topic, partition, key == null ? null : key.clone(), Arrays.copyOf(value, length)));
        }

        @Override
        public boolean trySend(Answers answers) {
            MessageOutcomes outcomes = new MessageOutcomes(records.size(), answers);
            long base = (long) partition << OFFSET_BITS;
            for (int i = 0; i < records.size(); i++) {
                int index = i;
                // Kafka never says that a record is surely not in the log.
                producer.send(
                        records.get(i),
                        (written, failure) -> outcomes.set(
                                index,
                                failure == null ? Outcome.ACKNOWLEDGED : Outcome.UNKNOWN,
                                base + written.offset()));
            }
            records.clear();
            partition = (partition + 1) % partitions;
            return true;
        }

        @Override
        public void close() {
            records.clear(); // The producer is shared, and closed with the driver.
        }
    }
}
