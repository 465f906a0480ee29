import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import io.weft.client.WeftException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** Reads the topics of feature_log.py, in the log and in the archive. */
final class FeatureReaders {
  private static final Duration POLL = Duration.ofMillis(200);
  private final Recorder recorder;
  private final Random random;
  private final History history;

  FeatureReaders(Recorder recorder, Random random, String style) {
    this.recorder = recorder;
    this.random = random;
    history = recorder.history(style, "{'kind':'reads'}");
  }

  static String content(String topic, byte[] key, byte[] value) {
    return value == null
        ? topic + "/" + text(key) + "/-/0"
        : History.content(topic, key, value) + "/" + value.length;
  }

  /** Reads some topics, or "*" for the whole log, from position 0 to the end of the run. */
  void follow(String topics) {
    history.event("open", topics, "-", 0);
    try (Reader reader = builder(topics).from(0).open()) {
      while (reader.position() < recorder.end) {
        poll(reader, 10_000);
      }
      history.event("end", reader.position());
    }
  }

  /** Reads one or two of the topics up to the end, again and again. Some reads dawdle, so that trims overtake them. */
  void replay(String[] choice, boolean byKey) throws Exception {
    while (!recorder.finishing()) {
      String topics = pick(choice) + (byKey || random.nextBoolean() ? "" : "," + pick(choice));
      read(topics, byKey ? FeatureWriters.key(random) : "-", random.nextBoolean(), random.nextInt(4) == 0, false);
      Thread.sleep(random.nextInt(byKey ? 500 : 4000));
    }
  }

  /** Reads all that each topic keeps once the faults are over. */
  void readAll(String[] topics) throws Exception {
    for (String topic : topics) {
      read(topic, "-", true, false, true);
      read(topic, "k2", true, false, true);
    }
  }

  private void read(String topics, String key, boolean fromStart, boolean dawdles, boolean last) throws Exception {
    try {
      long from = (long) (random.nextDouble() * recorder.weft.log().bounds().end());
      ReaderBuilder builder = (fromStart ? builder(topics) : builder(topics).from(from)).untilEnd();
      if (!key.equals("-")) {
        builder.key(FeatureWriters.bytes(key));
      }
      history.event("open", topics, key, fromStart ? "start" : from);
      try (Reader reader = builder.bufferBytes(1 << 20).open()) {
        while (!reader.isFinished() && (last || !recorder.finishing())) {
          poll(reader, 500);
          Thread.sleep(dawdles ? 300 : 0);
        }
        history.event(reader.isFinished() ? "end" : "at", reader.position());
      }
    } catch (TrimmedException e) {
      history.event("trimmed", e.start());
    } catch (WeftException e) {
      history.error(last ? "last-read" : "read", e);
    }
  }

  /** A group of one that falls behind, and is opened again and again. Repeats of what it has not committed are left out. */
  void lagInGroup(String topic) throws Exception {
    history.event("open", topic, "-", "start");
    long committed = 0;
    long returned = 0;
    while (returned < recorder.end) {
      try (Reader reader = builder(topic).group(history.name).open()) {
        for (int polls = 0; polls < 5 || recorder.finishing() && returned < recorder.end; polls++) {
          try {
            for (Message message : reader.poll(POLL, 100)) {
              if (message.position() < committed || message.position() >= returned) {
                record(message);
              }
            }
            returned = Math.max(returned, reader.isActive() ? reader.position() : 0);
          } catch (TrimmedException e) {
            history.event("trimmed", e.start());
            reader.seek(e.start());
          }
        }
        if (reader.isActive()) {
          long position = reader.position();
          reader.commit();
          committed = Math.max(committed, position);
        }
      } catch (WeftException e) {
        history.error("group", e);
      }
      Thread.sleep(recorder.finishing() ? 0 : random.nextInt(8000));
    }
    history.event("end", returned);
  }

  /** Kafka's consumer reads a partition from its earliest offset to its latest, again and again. */
  void consume(String[] topics) throws Exception {
    while (!recorder.finishing()) {
      try (var consumer = KafkaClients.consumer(KafkaClients.settings())) {
        var partition = new TopicPartition(pick(topics), random.nextInt(4));
        history.event("open", partition.topic(), "-", "start", partition.partition());
        consumer.assign(List.of(partition));
        consumer.seekToBeginning(List.of(partition));
        long latest = consumer.endOffsets(List.of(partition)).get(partition);
        while (consumer.position(partition) < latest) {
          for (var record : consumer.poll(POLL)) {
            history.event(
                "message",
                text(record.headers().lastHeader("weft.position").value()),
                text(record.headers().lastHeader("id").value()),
                content(record.topic(), record.key(), record.value()),
                record.offset());
          }
        }
        history.event("end-offset", latest);
      } catch (OffsetOutOfRangeException e) {
        history.event("trimmed", "-");
      }
      Thread.sleep(random.nextInt(2000));
    }
  }

  private ReaderBuilder builder(String topics) {
    ReaderBuilder builder = recorder.weft.reader();
    return topics.equals("*") ? builder : builder.topics(topics.split(","));
  }

  private void poll(Reader reader, int most) {
    try {
      reader.poll(POLL, most).forEach(this::record);
    } catch (TrimmedException e) {
      history.event("trimmed", e.start());
      reader.seek(e.start());
    }
  }

  private void record(Message m) {
    history.event("message", m.position(), text(m.headers().get(0).value()), content(m.topic(), m.key(), m.value()));
  }

  private String pick(String[] choice) {
    return choice[random.nextInt(choice.length)];
  }

  private static String text(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
