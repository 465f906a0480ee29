package io.weft.cli.bench;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/** A Kafka consumer of fixed partitions or in a group, which hands over records without copying them. */
final class KafkaSource implements Driver.Source {
    private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
    private final List<TopicPartition> partitions;
    private final boolean commits;
    private final boolean ordered;
    private final long from;
    private long lastCommitNs = System.nanoTime();
    private Map<TopicPartition, Long> ends = Map.of();

    /** @param ordered whether the topic has one partition, so that a single position says how far it has got */
    KafkaSource(
            KafkaOptions options,
            List<TopicPartition> partitions,
            boolean ordered,
            boolean replay,
            @Nullable KafkaGroup group,
            int member) {
        this.partitions = partitions;
        commits = group != null;
        this.ordered = ordered;
        Map<String, Object> settings = new HashMap<>(options.common());
        settings.put("auto.offset.reset", "none");
        settings.put("fetch.max.wait.ms", 100);
        settings.put("max.partition.fetch.bytes", 8 << 20);
        settings.put("max.poll.records", 20_000);
        settings.put("receive.buffer.bytes", -1);
        if (group != null) {
            settings.put("group.id", group.name());
            settings.put("enable.auto.commit", false);
        }
        settings.putAll(options.consumerSettings);
        consumer = new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer());
        var starts = replay ? consumer.beginningOffsets(partitions) : consumer.endOffsets(partitions);
        if (group == null) {
            consumer.assign(partitions);
            starts.forEach(consumer::seek);
        } else {
            group.join(member, consumer, starts);
        }
        from = position();
    }

    @Override
    public long from() {
        return from;
    }

    @Override
    public void poll(Duration timeout, Driver.Deliveries deliveries) {
        try {
            for (ConsumerRecord<ByteBuffer, ByteBuffer> record : consumer.poll(timeout)) {
                long position = (long) record.partition() << KafkaDriver.OFFSET_BITS | record.offset();
                deliveries.onMessage(position, record.topic(), record.key(), record.value());
            }
        } catch (OffsetOutOfRangeException e) {
            consumer.beginningOffsets(e.partitions()).forEach((partition, first) -> {
                deliveries.onTrimmed(Math.max(0, first - consumer.position(partition)), ordered ? first : 0);
                consumer.seek(partition, first);
            });
        }
        if (commits && System.nanoTime() - lastCommitNs > COMMIT_EVERY_NS) {
            lastCommitNs = System.nanoTime();
            consumer.commitAsync();
        }
    }

    @Override
    public long position() {
        return ordered ? consumer.position(partitions.get(0)) : 0;
    }

    @Override
    public long behind() {
        if (ends.isEmpty()) {
            ends = consumer.endOffsets(partitions);
        }
        return ends.entrySet().stream()
                .filter(end -> consumer.assignment().contains(end.getKey()))
                .mapToLong(end -> Math.max(0, end.getValue() - consumer.position(end.getKey())))
                .sum();
    }

    @Override
    public long end() {
        return ordered ? ends.getOrDefault(partitions.get(0), 0L) : 0;
    }

    @Override
    public void close() {
        if (commits) {
            consumer.commitAsync();
        }
        consumer.close();
    }
}
