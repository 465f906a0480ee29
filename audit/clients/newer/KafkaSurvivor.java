import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** A Kafka consumer that joins no group. It reads the last record, and polls and commits again in the next history. */
final class KafkaSurvivor {
  private static final TopicPartition LOG = new TopicPartition(KafkaClients.WHOLE_LOG, 0);
  private final Recorder recorder;

  KafkaSurvivor(Recorder recorder) {
    this.recorder = recorder;
  }

  void run() throws Exception {
    Map<String, Object> settings = KafkaClients.settings();
    settings.put("group.id", "kafka-" + recorder.name);
    try (History history = recorder.history("kafka-survivor", "{'kind':'kafka-survivor'}");
        var consumer = KafkaClients.consumer(settings)) {
      consumer.assign(List.of(LOG));
      consumer.seek(LOG, recorder.weft.log().bounds().end() - 1);
      List<ConsumerRecord<byte[], byte[]>> records = List.of();
      while (records.isEmpty()) {
        records = consumer.poll(KafkaClients.POLL).records(LOG);
      }
      var next = new OffsetAndMetadata(records.get(0).offset() + 1, records.get(0).leaderEpoch(), "");
      history.event("opened");
      while (!recorder.finishing()) {
        Thread.sleep(100);
      }
      history.event("carried", next.offset(), poll(consumer), commit(consumer, next));
    }
  }

  private static String poll(KafkaConsumer<?, ?> consumer) {
    try {
      consumer.endOffsets(List.of(LOG)); // Waits for a listener.
      consumer.poll(Duration.ofSeconds(10));
      return "WENT_ON";
    } catch (LogTruncationException e) {
      return "TRUNCATED";
    } catch (OffsetOutOfRangeException e) {
      return "OUT_OF_RANGE";
    }
  }

  private static String commit(KafkaConsumer<?, ?> consumer, OffsetAndMetadata offset) {
    try {
      consumer.commitSync(Map.of(LOG, offset));
      return "COMMITTED";
    } catch (KafkaException e) {
      e.printStackTrace();
      return e.getMessage().contains("offset is not within the range") ? "REFUSED" : "FAILED";
    }
  }
}
