import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.TimeWindows;

/** A Kafka Streams program with the default settings, which prints each result. Its arguments are the brokers and a folder for its state. */
public final class Counts {
    public static void main(String[] arguments) {
        StreamsBuilder builder = new StreamsBuilder();
        KStream<String, String> clicks = builder.stream("clicks");
        clicks.groupBy((user, page) -> page).count().toStream().foreach((page, count) -> print("count", page, count));
        clicks.groupByKey()
                .windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofDays(36_500)))
                .count()
                .toStream()
                .foreach((window, count) -> print("window", window.key(), count));
        clicks.join(builder.<String, String>table("users"), (page, town) -> page + "@" + town)
                .foreach((user, joined) -> print("table", user, joined));
        clicks.join(
                        builder.<String, String>stream("orders"),
                        (page, item) -> page + "+" + item,
                        JoinWindows.ofTimeDifferenceAndGrace(Duration.ofHours(1), Duration.ofHours(1)))
                .foreach((user, joined) -> print("join", user, joined));
        KafkaStreams streams = new KafkaStreams(
                builder.build(),
                new StreamsConfig(Map.of(
                        "application.id", "counts",
                        "bootstrap.servers", arguments[0],
                        "state.dir", arguments[1],
                        "default.key.serde", Serdes.StringSerde.class,
                        "default.value.serde", Serdes.StringSerde.class)));
        Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
        streams.start();
    }

    private static void print(String kind, String key, Object value) {
        System.out.println("result " + kind + " " + key + " " + value);
    }
}
