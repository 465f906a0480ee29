import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;

/** A Kafka Streams program with {@code exactly_once_v2}, which writes each key's count after every visit. Its arguments are the brokers and a folder for its state. */
public final class ExactCounts {
    public static void main(String[] arguments) {
        StreamsBuilder builder = new StreamsBuilder();
        builder.<String, String>stream("visits")
                .groupByKey()
                .count()
                .toStream()
                .mapValues((key, count) -> key + " " + count)
                .to("visit-counts");
        new KafkaStreams(
                        builder.build(),
                        new StreamsConfig(Map.of(
                                "application.id", "exact-counts",
                                "bootstrap.servers", arguments[0],
                                "state.dir", arguments[1],
                                "processing.guarantee", "exactly_once_v2",
                                "statestore.cache.max.bytes", 0,
                                "session.timeout.ms", 6000,
                                "heartbeat.interval.ms", 1000,
                                "default.key.serde", Serdes.StringSerde.class,
                                "default.value.serde", Serdes.StringSerde.class)))
                .start();
    }
}
