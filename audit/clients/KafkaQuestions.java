import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Kafka's clients that only ask: for a group's offsets, a partition's bounds, and times. */
final class KafkaQuestions {
  private static final String TOPIC = KafkaClients.TOPIC;
  private final Recorder recorder;
  private final Random random;

  KafkaQuestions(Recorder recorder, Random random) {
    this.recorder = recorder;
    this.random = random;
  }

  /** Commits an offset for one new group after another, and watches each until it has expired. */
  void abandonGroups() throws Exception {
    try (History history = recorder.history("kafka-idle", "{'kind':'idle-group'}")) {
      for (int round = 0; !recorder.finishing(); round++) {
        Map<String, Object> settings = KafkaClients.settings();
        settings.put("group.id", "idle-" + recorder.base + "-" + round);
        try (var consumer = KafkaClients.consumer(settings)) {
          TopicPartition partition = new TopicPartition(TOPIC, 0);
          consumer.partitionsFor(TOPIC);
          history.event("commit", round);
          consumer.commitSync(Map.of(partition, new OffsetAndMetadata(round)));
          OffsetAndMetadata kept;
          do {
            Thread.sleep(500);
            kept = consumer.committed(Set.of(partition)).get(partition);
            history.event("kept", kept == null ? -1 : kept.offset());
          } while (kept != null && !recorder.finishing());
        }
      }
    }
  }

  /** Asks again and again for each partition's bounds, and its first record from some time on. */
  void search() throws Exception {
    long beganMs = System.currentTimeMillis();
    try (History history = recorder.history("kafka-search", "{'kind':'search'}");
        var consumer = KafkaClients.consumer(KafkaClients.settings())) {
      while (!recorder.finishing()) {
        Thread.sleep(random.nextInt(1000));
        String topic = random.nextInt(3) == 0 ? KafkaClients.QUIET : TOPIC;
        long time = random.nextLong(beganMs, System.currentTimeMillis() + 10_000);
        try {
          ask(history, consumer, KafkaClients.partitionsOf(consumer, topic), time);
        } catch (TimeoutException e) {
          history.event("error", "search", "UNAVAILABLE", e); // It may have to read the whole log.
        }
      }
    }
  }

  private static void ask(
      History history, KafkaConsumer<?, ?> consumer, Set<TopicPartition> partitions, long time) {
    Map<TopicPartition, Long> times = new HashMap<>();
    partitions.forEach(partition -> times.put(partition, time));
    long asked = System.nanoTime();
    var ends = consumer.endOffsets(partitions);
    var answers = consumer.offsetsForTimes(times, Duration.ofSeconds(20));
    var starts = consumer.beginningOffsets(partitions);
    for (TopicPartition p : partitions) {
      String offset = answers.get(p) == null ? "-1" : KafkaClients.recordAt(p, answers.get(p).offset());
      String about = asked + " " + p.topic() + " " + p.partition() + " " + partitions.size();
      history.event("found", about, time, offset);
      history.event("edges", about, KafkaClients.offset(p, starts.get(p)), KafkaClients.offset(p, ends.get(p)));
    }
  }
}
