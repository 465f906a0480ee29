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

/** A Kafka consumer of fixed partitions, which hands over records without copying them. */
final class KafkaSource implements Driver.Source {
    private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
    private final List<TopicPartition> assigned;
    private final boolean ordered;
    private final long from;
    private Map<TopicPartition, Long> ends = Map.of();

    /** @param ordered whether the topic has one partition, so that a single position says how far it has got */
    KafkaSource(KafkaOptions options, List<TopicPartition> assigned, boolean ordered, boolean replay) {
        this.assigned = assigned;
        this.ordered = ordered;
        Map<String, Object> settings = new HashMap<>(options.common());
        settings.put("auto.offset.reset", "none");
        settings.put("fetch.max.wait.ms", 100);
        settings.put("max.partition.fetch.bytes", 8 << 20);
        settings.put("max.poll.records", 20_000);
        settings.put("receive.buffer.bytes", -1);
        settings.putAll(options.consumerSettings);
        consumer = new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer());
        consumer.assign(assigned);
        (replay ? consumer.beginningOffsets(assigned) : consumer.endOffsets(assigned)).forEach(consumer::seek);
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
    }

    @Override
    public long position() {
        return ordered ? consumer.position(assigned.get(0)) : 0;
    }

    @Override
    public long behind() {
        if (ends.isEmpty()) {
            ends = consumer.endOffsets(assigned);
        }
        return ends.entrySet().stream()
                .mapToLong(end -> Math.max(0, end.getValue() - consumer.position(end.getKey())))
                .sum();
    }

    @Override
    public long end() {
        return ordered ? ends.getOrDefault(assigned.get(0), 0L) : 0;
    }

    @Override
    public void close() {
        consumer.close();
    }
}
