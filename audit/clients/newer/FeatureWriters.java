import io.weft.client.ConditionalBatch;
import io.weft.client.Decision;
import io.weft.client.LostException;
import io.weft.client.OutcomeUnknownException;
import io.weft.client.Publisher;
import io.weft.client.WeftException;
import io.weft.protocol.batch.Header;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Publishes to the topics of feature_log.py. A header holds the id, since a tombstone has no value. */
final class FeatureWriters {
  private final Recorder recorder;
  private final Random random;

  FeatureWriters(Recorder recorder, Random random) {
    this.recorder = recorder;
    this.random = random;
  }

  /** A few keys are far busier than the rest, and some are written only once in a run. */
  static String key(Random random) {
    return "k" + (int) Math.pow(3000, random.nextDouble());
  }

  /** Its buffer is small, so that a quota slows it and loses nothing. */
  void publish(String[] topics) throws Exception {
    History history = recorder.history("plain", "{'kind':'writer','ordered':true}");
    for (long number = 0; !recorder.stopping; ) {
      AtomicBoolean ended = new AtomicBoolean();
      try (Publisher publisher =
          recorder.weft.publisher().batchBytes(16 << 10).maxMessageBytes(16 << 10).bufferBytes(256 << 10).open()) {
        while (!recorder.stopping && !ended.get()) {
          String id = history.name + "." + number++;
          String topic = topics[random.nextInt(topics.length)];
          byte[] key = bytes(key(random));
          byte[] value = topic.equals("compacted") && random.nextInt(5) == 0 ? null : value();
          history.event("send", id, "-", FeatureReaders.content(topic, key, value));
          publisher
              .publish(topic, key, value, headers(id, 0))
              .whenComplete(
                  (position, failure) -> {
                    if (failure == null) {
                      history.event("ack", id, position);
                    } else {
                      recordFailure(history, id, failure);
                      ended.set(true);
                    }
                  });
          Thread.sleep(random.nextInt(4) == 0 ? 2000 / recorder.rate : 0);
        }
      } catch (WeftException e) {
        history.error("open", e);
      }
    }
  }

  /** Contends for keys, naming where it last saw the key, 0, or the newest position that it knows. */
  void publishIf() throws Exception {
    History history = recorder.history("conditions", "{'kind':'writer'}");
    Map<String, Long> seen = new HashMap<>();
    long newest = 0;
    for (long number = 0; !recorder.stopping; number++) {
      String id = history.name + "." + number;
      String topic = random.nextBoolean() ? "events" : "states";
      String key = key(random);
      long since = random.nextInt(3) == 0 ? newest : seen.getOrDefault(topic + key, 0L);
      ConditionalBatch batch = new ConditionalBatch(topic, bytes(key), since);
      batch.timeout(Duration.ofMillis(random.nextInt(3) == 0 ? 300 : 10_000));
      List<String> contents = new ArrayList<>();
      for (int i = 0, count = 1 + random.nextInt(3); i < count; i++) {
        byte[] value = value();
        batch.add(System.currentTimeMillis(), headers(id, i), value);
        contents.add(FeatureReaders.content(topic, bytes(key), value));
      }
      history.event("send", id, since, String.join(" ", contents));
      try {
        Decision decision = recorder.weft.publishIf(batch).join();
        history.event(decision.isConflict() ? "conflict" : "ack", id, decision.position());
        long next = decision.position() + (decision.isConflict() ? 1 : contents.size());
        // Now and then it names the key's last message itself, which must conflict.
        seen.put(topic + key, next - (random.nextInt(10) == 0 ? 1 : 0));
        newest = Math.max(newest, next);
      } catch (CompletionException e) {
        recordFailure(history, id, e.getCause());
      }
      Thread.sleep(random.nextInt(60));
    }
  }

  private static void recordFailure(History history, String id, Throwable failure) {
    if (failure instanceof LostException lost) {
      history.event("lost", id, lost.code(), lost.getMessage());
    } else {
      history.event(failure instanceof OutcomeUnknownException ? "unknown" : "crash", id, failure);
    }
  }

  private byte[] value() {
    byte[] value = new byte[200 + random.nextInt(1600)];
    random.nextBytes(value);
    return value;
  }

  private static List<Header> headers(String id, int index) {
    return List.of(new Header("id", bytes(id + "#" + index)));
  }

  static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
