import io.weft.protocol.batch.Header;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;

/**
 * Kafka's own Java client on the topics that Weft's clients use. The checker turns its offsets into
 * positions, so the same rules judge both. Kafka orders only a partition, so each partition has its own record.
 */
final class KafkaClients {
  static final String TOPIC = "orders";
  static final String QUIET = "quiet";
  static final String WHOLE_LOG = "__weft_log";
  static final Duration POLL = Duration.ofMillis(200);
  private static final String POSITION = "weft.position";
  private static final Map<String, Integer> PARTITIONS = new ConcurrentHashMap<>();
  private final Recorder recorder;
  private final Random random;

  KafkaClients(Recorder recorder, Random random) {
    this.recorder = recorder;
    this.random = random;
  }

  /**
   * A producer that never gives up, so that every message must be in the log. The "plain" and
   * "bulk" ones are idempotent. The "repeating" one is not, and has one request in flight.
   */
  void produce(String style) throws Exception {
    boolean bulk = style.equals("bulk");
    boolean repeats = style.equals("repeating");
    Map<String, Object> settings = settings();
    settings.put("enable.idempotence", !repeats);
    settings.put("max.in.flight.requests.per.connection", repeats ? 1 : 5);
    settings.put("batch.size", bulk ? 256 << 10 : 16 << 10);
    String[] codecs = {"none", "gzip", "snappy", "lz4", "zstd"};
    settings.put("compression.type", codecs[random.nextInt(codecs.length)]);
    settings.put("delivery.timeout.ms", 600_000);
    settings.put("max.block.ms", 600_000);
    var bytes = new ByteArraySerializer();
    List<History> histories = new ArrayList<>();
    try (var producer = new KafkaProducer<>(settings, bytes, bytes)) {
      int partitions = producer.partitionsFor(TOPIC).size();
      PARTITIONS.put(TOPIC, partitions);
      while (histories.size() < partitions) {
        String header = "{'kind':'publisher','timeout_ms':600000,'repeats':" + repeats + "}";
        histories.add(recorder.history("kafka-producer", header));
      }
      AtomicBoolean acknowledgedAfterStop = new AtomicBoolean();
      for (long number = 0; !acknowledgedAfterStop.get(); number++) {
        String id = histories.get(0).name + "." + number;
        Draft draft = bulk ? Draft.of(id, TOPIC, 40_000, random) : Draft.random(id, random);
        if (!draft.topic().equals(TOPIC)) {
          continue;
        }
        History history = histories.get(Utils.toPositive(Utils.murmur2(draft.key())) % partitions);
        var record = new ProducerRecord<>(TOPIC, null, draft.timestamp(), draft.key(), draft.value());
        draft.headers().forEach(header -> record.headers().add(header.name(), header.value()));
        boolean afterStop = recorder.stopping;
        draft.recordIn(history, number);
        producer.send(
            record,
            (result, failure) -> {
              if (failure == null) {
                history.event("ack", draft.id(), recordAt(new TopicPartition(TOPIC, result.partition()), result.offset()));
              } else {
                history.event("error", "send", "KAFKA", draft.id(), failure);
              }
              acknowledgedAfterStop.compareAndSet(false, afterStop);
            });
        Thread.sleep(random.nextInt(4) == 0 ? 4000 / recorder.rate : 0);
      }
    }
    histories.forEach(history -> history.event("closed"));
  }

  /**
   * Follows every partition of a topic, or the whole log, with no group. On the quiet topic it keeps
   * going back to just after its last record, as a consumer does that restarts from its commit.
   */
  void consume(String topic) throws Exception {
    try (var consumer = consumer(settings())) {
      Set<TopicPartition> partitions = Set.of();
      while (partitions.isEmpty()) {
        Thread.sleep(100);
        partitions = partitionsOf(consumer, topic);
      }
      Map<TopicPartition, History> histories = new HashMap<>();
      Map<TopicPartition, Long> resumed = new HashMap<>();
      consumer.assign(partitions);
      for (TopicPartition partition : partitions) {
        String header =
            "{'kind':'reader','topics':%s,'partition':[%d,%d]}"
                .formatted(
                    topic.equals(WHOLE_LOG) ? "null" : "['" + topic + "']",
                    partition.partition(),
                    partitions.size());
        histories.put(partition, recorder.history("kafka-consumer", header));
        histories.get(partition).event("seek", recorder.base);
        seekBase(consumer, partition);
        resumed.put(partition, consumer.position(partition));
      }
      boolean idle = false;
      while (!idle || !hasReachedTheEnds(consumer, partitions, consumer::position)) {
        try {
          var records = consumer.poll(POLL);
          idle = records.isEmpty() && recorder.finishing();
          histories.forEach(
              (partition, history) -> {
                for (var record : records.records(partition)) {
                  record(history, record);
                  resumed.put(partition, record.offset() + 1);
                }
                history.event("at", offset(partition, consumer.position(partition)));
                if (topic.equals(QUIET) && !recorder.finishing() && random.nextInt(20) == 0) {
                  consumer.seek(partition, resumed.get(partition));
                  history.event("seek", offset(partition, consumer.position(partition)));
                }
              });
        } catch (OffsetOutOfRangeException e) {
          e.partitions().forEach(p -> skipTrimmed(consumer, p, histories.get(p)));
        }
      }
      // The listener has said that there is no more, which vouches for the rest of the log.
      histories.values().forEach(history -> history.event("at", recorder.end));
    }
  }

  /** A member of a Kafka group. It polls and commits, and now and then leaves and joins again. */
  void join() throws Exception {
    Map<String, Object> settings = settings();
    settings.put("group.id", "kafka-" + recorder.base);
    settings.put("session.timeout.ms", 6000);
    settings.put("heartbeat.interval.ms", 500);
    settings.put("max.poll.interval.ms", 10_000);
    settings.put("max.poll.records", 5000);
    String header = "{'kind':'member','group':'kafka','by_key':true,'topics':['" + TOPIC + "']}";
    while (true) {
      long leaveNs = System.nanoTime() + random.nextLong(30_000_000_000L);
      try (History history = recorder.history("kafka-member", header);
          var consumer = consumer(settings)) {
        history.event("opening");
        partitionsOf(consumer, TOPIC);
        consumer.subscribe(List.of(TOPIC));
        while (recorder.finishing() || System.nanoTime() < leaveNs) {
          if (pollAndCommit(consumer, history) && recorder.finishing() && hasCommittedAll(consumer)) {
            return;
          }
        }
      }
    }
  }

  /** Returns true if it got nothing new and has committed. */
  private boolean pollAndCommit(KafkaConsumer<byte[], byte[]> consumer, History history)
      throws InterruptedException {
    try {
      history.event("poll");
      var records = consumer.poll(POLL);
      records.forEach(record -> record(history, record));
      Thread.sleep(random.nextInt(40));
      history.event("commit");
      consumer.commitSync(Duration.ofSeconds(5));
      history.event("committed");
      return records.isEmpty();
    } catch (NoOffsetForPartitionException e) {
      e.partitions().forEach(partition -> seekBase(consumer, partition));
    } catch (OffsetOutOfRangeException e) {
      e.partitions().forEach(partition -> skipTrimmed(consumer, partition, history));
    } catch (CommitFailedException | RebalanceInProgressException e) {
      history.event("error", "commit", "FENCED", e);
    } catch (TimeoutException e) {
      history.event("error", "commit", "UNAVAILABLE", e);
    }
    return false;
  }

  /** Whether the group has committed the end of every partition, other members' too. */
  private boolean hasCommittedAll(KafkaConsumer<byte[], byte[]> consumer) {
    Set<TopicPartition> partitions = partitionsOf(consumer, TOPIC);
    var commits = consumer.committed(partitions);
    return hasReachedTheEnds(
        consumer, partitions, p -> commits.get(p) == null ? -1 : commits.get(p).offset());
  }

  /** Ask this only when idle: the question waits behind the long polls of partitions that are. */
  private static boolean hasReachedTheEnds(
      KafkaConsumer<?, ?> consumer,
      Set<TopicPartition> partitions,
      ToLongFunction<TopicPartition> offset) {
    return consumer.endOffsets(partitions).entrySet().stream()
        .allMatch(end -> offset.applyAsLong(end.getKey()) >= end.getValue());
  }

  static Set<TopicPartition> partitionsOf(KafkaConsumer<?, ?> consumer, String topic) {
    Set<TopicPartition> partitions =
        consumer.partitionsFor(topic).stream()
            .map(info -> new TopicPartition(topic, info.partition()))
            .collect(Collectors.toSet());
    PARTITIONS.merge(topic, partitions.size(), Math::max);
    return partitions;
  }

  /** An offset as offsets.py reads it. Those of the whole log are positions already. */
  static String offset(TopicPartition partition, long offset) {
    return partition.topic().equals(WHOLE_LOG) ? "" + offset : name(partition) + "@" + offset;
  }

  /** The same for the offset of one record. */
  static String recordAt(TopicPartition partition, long offset) {
    return name(partition) + "=" + offset;
  }

  private static String name(TopicPartition partition) {
    return partition.topic() + ":" + partition.partition() + ":" + PARTITIONS.get(partition.topic());
  }

  /** If the log had older messages, a topic is read from its beginning, and those are not recorded. */
  private void seekBase(KafkaConsumer<?, ?> consumer, TopicPartition partition) {
    if (recorder.base == 0 || partition.topic().equals(WHOLE_LOG)) {
      consumer.seek(partition, recorder.base);
    } else {
      consumer.seekToBeginning(List.of(partition));
    }
  }

  private static void skipTrimmed(
      KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition, History history) {
    long start = consumer.beginningOffsets(List.of(partition)).get(partition);
    if (consumer.position(partition) >= start) {
      history.event("error", "fetch", "OUT_OF_RANGE", consumer.position(partition), "start", start);
    }
    history.event("trimmed", offset(partition, start), offset(partition, consumer.position(partition)));
    consumer.seek(partition, start);
  }

  private void record(History history, ConsumerRecord<byte[], byte[]> record) {
    List<Header> headers = new ArrayList<>();
    record.headers().forEach(header -> headers.add(new Header(header.key(), header.value())));
    String topic = record.topic();
    if (topic.equals(WHOLE_LOG)) {
      topic = new String(headers.remove(headers.size() - 1).value(), StandardCharsets.UTF_8);
    }
    // A listener of release 0.3 adds no position, since its offsets are positions.
    long position = record.offset();
    if (record.headers().lastHeader(POSITION) != null) {
      position = Long.parseLong(new String(headers.remove(headers.size() - 1).value(), StandardCharsets.UTF_8));
    }
    if (position < recorder.base) {
      return;
    } else if (!record.topic().equals(WHOLE_LOG)) {
      history.event("numbered", name(new TopicPartition(topic, record.partition())), record.offset(), position);
    } else if (position != record.offset()) {
      history.event("error", "fetch", "OFFSET_IS_NOT_POSITION", record.offset(), position);
    }
    String content = History.content(topic, record.key(), record.value());
    String extras = History.extras(record.timestamp(), headers);
    history.event("message", position, History.id(record.value()), content, extras, "-");
  }

  static KafkaConsumer<byte[], byte[]> consumer(Map<String, Object> settings) {
    settings.put("client.id", POSITION + "-" + UUID.randomUUID());
    settings.put("enable.auto.commit", false);
    settings.putIfAbsent("auto.offset.reset", "none");
    settings.put("default.api.timeout.ms", 600_000);
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  static Map<String, Object> settings() throws Exception {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", System.getenv("AUDIT_KAFKA"));
    settings.put("request.timeout.ms", 3000);
    settings.put("socket.connection.setup.timeout.ms", 2000);
    settings.put("socket.connection.setup.timeout.max.ms", 4000);
    String ca = System.getenv("WEFT_CA_FILE");
    if (ca != null) {
      String login = "org.apache.kafka.common.security.plain.PlainLoginModule required";
      settings.put("security.protocol", "SASL_SSL");
      settings.put("sasl.mechanism", "PLAIN");
      settings.put(
          "sasl.jaas.config", login + " username=\"admin\" password=\"" + Recorder.token() + "\";");
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.location", ca);
    }
    return settings;
  }
}
