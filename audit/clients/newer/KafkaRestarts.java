import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/**
 * Kafka's consumers that resume at or just below each partition's earliest offset, again and again,
 * and record where they land. One has no reset policy, and one has the default, "latest".
 */
final class KafkaRestarts {
  /** Well within Java's default max.poll.interval.ms. */
  private static final int SLOW_WORK_MS = 35_000;

  private final Recorder recorder;
  private final Random random;

  KafkaRestarts(Recorder recorder, Random random) {
    this.recorder = recorder;
    this.random = random;
  }

  void run() throws Exception {
    try (History history = recorder.history("kafka-restarts", "{'kind':'restarts'}");
        var careful = consumer("none");
        var usual = consumer("latest")) {
      while (!recorder.finishing()) {
        Thread.sleep(random.nextInt(500));
        boolean resets = random.nextBoolean();
        String topic = random.nextInt(4) == 0 ? KafkaClients.QUIET : KafkaClients.TOPIC;
        int back = random.nextInt(1 << random.nextInt(8));
        restart(history, resets ? usual : careful, resets ? "latest" : "none", topic, back, 0);
      }
      // The trim point now stands still, so a consumer that lost nothing can be slow about its reset.
      if (recorder.weft.log().bounds().start() > recorder.base) {
        restart(history, usual, "latest", KafkaClients.TOPIC, 1, SLOW_WORK_MS);
        // Retention by time goes on trimming, so the checker needs a start from after that.
        long asked = System.nanoTime();
        var bounds = recorder.weft.log().bounds();
        history.event("bounds", asked, bounds.start(), bounds.end());
      }
    }
  }

  private static KafkaConsumer<byte[], byte[]> consumer(String policy) throws Exception {
    Map<String, Object> settings = KafkaClients.settings();
    settings.put("auto.offset.reset", policy);
    settings.put("max.partition.fetch.bytes", 4096);
    return KafkaClients.consumer(settings);
  }

  private void restart(
      History history, KafkaConsumer<?, ?> consumer, String policy, String topic, int back, int workMs)
      throws InterruptedException {
    Set<TopicPartition> partitions = KafkaClients.partitionsOf(consumer, topic);
    Map<TopicPartition, Long> waiting = new HashMap<>();
    consumer.assign(List.of());
    consumer.assign(partitions);
    consumer
        .beginningOffsets(partitions)
        .forEach((p, earliest) -> waiting.put(p, recorder.base == 0 ? Math.max(0, earliest - back) : earliest));
    waiting.forEach(consumer::seek);
    // A partition with no record from there on never answers.
    long deadlineNs = System.nanoTime() + (2000 + 2L * workMs) * 1_000_000;
    for (int polls = 0; !waiting.isEmpty() && System.nanoTime() < deadlineNs; polls++) {
      Map<TopicPartition, Long> landed = new HashMap<>();
      try {
        var records = consumer.poll(polls == 0 ? Duration.ZERO : KafkaClients.POLL);
        if (polls == 0) {
          Thread.sleep(workMs); // With its fetches under way.
        }
        waiting.forEach(
            (p, offset) -> {
              var first = records.records(p).stream().findFirst();
              if (first.isPresent()) {
                landed.put(p, first.get().offset());
              } else if (consumer.position(p) > offset) {
                landed.put(p, consumer.position(p));
              }
            });
      } catch (OffsetOutOfRangeException e) {
        // A partition that has landed is paused, but a fetch from before may still fail.
        e.partitions().stream().filter(waiting::containsKey).forEach(p -> landed.put(p, -1L));
      }
      consumer.pause(landed.keySet());
      landed.forEach(
          (p, at) ->
              history.event(
                  "restart",
                  policy,
                  topic,
                  p.partition(),
                  partitions.size(),
                  KafkaClients.offset(p, waiting.remove(p)),
                  at < 0 ? "-1" : KafkaClients.offset(p, at)));
    }
  }
}
