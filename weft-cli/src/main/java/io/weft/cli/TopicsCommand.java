package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.TopicAdmin;
import io.weft.client.TopicInfo;
import io.weft.client.TopicTotal;
import io.weft.client.Weft;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Lists, creates, describes, changes and deletes topics. A first message creates its topic too.",
        customSynopsis = {
            "weft topics [list] [--rates]",
            "       weft topics create TOPIC [--partitions N] [--set KEY=VALUE]...",
            "       weft topics describe TOPIC",
            "       weft topics set TOPIC KEY=VALUE... | --partitions N",
            "       weft topics delete TOPIC... [--with-messages] | --empty"
        },
        footer =
                "%nA topic's settings are retention.time, retention.bytes for each partition, compact,"
                        + " delete.retention.ms, index.keys, and max.message.bytes for Kafka's clients. The value `default` takes one off.")
final class TopicsCommand implements Callable<Integer> {
    @Mixin
    private ServerOptions server = new ServerOptions();

    @Parameters(index = "0", arity = "0..1", hidden = true)
    private String action = "list";

    @Parameters(index = "1..*", hidden = true)
    private List<String> named = new ArrayList<>();

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "How many Kafka's clients see. Default: kafka.partitions. With set it can only rise.")
    private @Nullable Integer partitions;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "With create: a setting.")
    private List<String> settings = new ArrayList<>();

    @Option(
            names = "--with-messages",
            description = "With delete: also topics that hold messages, which are hidden for good.")
    private boolean withMessages;

    @Option(names = "--empty", description = "With delete: every topic that holds no messages.")
    private boolean empty;

    @Option(
            names = "--rates",
            description = "With list: also each topic's messages a second, over two seconds, and in all.")
    private boolean rates;

    @Option(names = "--json", description = "Prints JSON.")
    private boolean json;

    record Rate(String topic, long perSecond, long total, boolean exact) {
        List<?> row() {
            return List.of(topic, perSecond, (exact ? "" : "at least ") + total);
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        UsageException.require(
                isWellFormed(),
                "use `weft topics list`, `create TOPIC`, `describe TOPIC`, `set TOPIC KEY=VALUE...`, `delete TOPIC...` or"
                        + " `delete --empty`: see `weft topics --help`");
        List<String> topics = action.equals("set") ? named.subList(0, 1) : named;
        UsageException.require(topics.stream().allMatch(Topics::isValid), "that is no topic's name: see `weft topics`");
        UsageException.require(
                partitions == null || (partitions >= 1 && partitions <= Topic.MAX_PARTITIONS),
                "--partitions takes 1 to " + Topic.MAX_PARTITIONS);
        Map<String, String> given = pairs(action.equals("set") ? named.subList(1, named.size()) : settings);
        try (Weft weft = server.connect()) {
            if (action.equals("delete")) {
                delete(weft, weft.topics());
            } else if (!topics.isEmpty()) {
                change(weft.admin().topics(), topics.get(0), given);
                print(weft.admin().topics().describe(topics.get(0)).join());
            } else if (rates) {
                printRates(weft);
            } else {
                print(weft.topics());
            }
        }
        return 0;
    }

    private boolean isWellFormed() {
        boolean optionsFit = (settings.isEmpty() || action.equals("create"))
                && (partitions == null || action.equals("create") || action.equals("set"))
                && (!(empty || withMessages) || action.equals("delete"));
        return optionsFit
                && switch (action) {
                    case "list" -> named.isEmpty();
                    case "create", "describe" -> named.size() == 1;
                    case "set" -> partitions == null ? named.size() > 1 : named.size() == 1;
                    case "delete" -> named.isEmpty() == empty && !(empty && withMessages);
                    default -> false;
                };
    }

    private static Map<String, String> pairs(List<String> texts) {
        Map<String, String> pairs = new TreeMap<>();
        for (String text : texts) {
            String[] pair = text.split("=", 2);
            UsageException.require(pair.length == 2, "give a setting as KEY=VALUE");
            pairs.put(pair[0], pair[1]);
        }
        return pairs;
    }

    private void change(TopicAdmin admin, String topic, Map<String, String> given) {
        if (action.equals("create")) {
            admin.create(topic, partitions == null ? TopicChange.DEFAULT_PARTITIONS : partitions, given)
                    .join();
        } else if (action.equals("set")) {
            (partitions == null ? admin.set(topic, given) : admin.setPartitions(topic, partitions)).join();
        }
    }

    private void print(TopicInfo info) throws IOException {
        if (json) {
            Output.json(info);
            return;
        }
        System.out.println("topic " + info.name());
        System.out.println("partitions " + info.partitions());
        info.settings().forEach((key, value) -> System.out.println(key + " " + value));
        long lowest = Collections.min(info.floors());
        long highest = Collections.max(info.floors());
        if (highest > 0) {
            System.out.println("hidden below position " + (lowest < highest ? lowest + " to " : "") + highest);
        }
    }

    private void printRates(Weft weft) throws IOException, InterruptedException {
        weft.log().topicCountsAsync().join(); // The first answer takes longer, which would skew the rates.
        long beganNs = System.nanoTime();
        Map<String, TopicTotal> before = weft.log().topicCountsAsync().join();
        Thread.sleep(2000);
        double seconds = (System.nanoTime() - beganNs) / 1e9;
        List<Rate> all = new ArrayList<>();
        weft.log().topicCountsAsync().join().forEach((topic, total) -> {
            long added = total.messages()
                    - before.getOrDefault(topic, new TopicTotal(0, true)).messages();
            all.add(new Rate(topic, Math.round(Math.max(0, added) / seconds), total.messages(), total.exact()));
        });
        if (json) {
            Output.json(all);
        } else {
            Output.table("TOPIC PER_SECOND TOTAL", all.stream().map(Rate::row).toList());
        }
    }

    private void delete(Weft weft, List<String> listed) throws IOException {
        List<String> unknown = without(named, listed);
        if (!unknown.isEmpty()) {
            throw new IllegalStateException("there is no topic " + String.join(", ", unknown) + ": see `weft topics`");
        }
        if (withMessages) {
            List<String> distinct = named.stream().distinct().toList();
            distinct.forEach(topic -> weft.admin().topics().delete(topic).join());
            print(distinct);
            return;
        }
        List<String> deleted =
                weft.admin().deleteEmptyTopics(empty ? listed : named).join();
        print(deleted);
        List<String> kept = without(named, deleted);
        if (!kept.isEmpty()) {
            throw new IllegalStateException("the log may still hold messages of " + String.join(", ", kept)
                    + ": add --with-messages, wait for retention, or run `weft admin trim`");
        }
    }

    private static List<String> without(List<String> topics, List<String> others) {
        Set<String> left = Set.copyOf(others);
        return topics.stream().filter(topic -> !left.contains(topic)).toList();
    }

    private void print(List<String> topics) throws IOException {
        if (json) {
            Output.json(topics);
        } else {
            topics.forEach(System.out::println);
        }
    }
}
