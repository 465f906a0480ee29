package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.TopicTotal;
import io.weft.client.Weft;
import io.weft.protocol.batch.Topics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description =
                "Lists the topics, or deletes those that hold no messages. A topic is created by its first message.")
final class TopicsCommand implements Callable<Integer> {
    @Mixin
    private ServerOptions server = new ServerOptions();

    @Parameters(index = "0", arity = "0..1", paramLabel = "list|delete", description = "Default: list.")
    private String action = "list";

    @Parameters(index = "1..*", paramLabel = "TOPIC", description = "The topics to delete.")
    private List<String> named = new ArrayList<>();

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
        boolean deletes = action.equals("delete");
        UsageException.require(
                deletes || action.equals("list"), "topics can be listed or deleted: publish to one to create it");
        UsageException.require(
                deletes ? named.isEmpty() == empty : named.isEmpty() && !empty,
                "use `weft topics list`, `weft topics delete TOPIC...` or `weft topics delete --empty`");
        UsageException.require(named.stream().allMatch(Topics::isValid), "that is no topic's name: see `weft topics`");
        try (Weft weft = server.connect()) {
            List<String> topics = weft.topics();
            if (deletes) {
                delete(weft, topics);
            } else if (rates) {
                printRates(weft);
            } else {
                print(topics);
            }
        }
        return 0;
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
        List<String> deleted =
                weft.admin().deleteEmptyTopics(empty ? listed : named).join();
        print(deleted);
        List<String> kept = without(named, deleted);
        if (!kept.isEmpty()) {
            throw new IllegalStateException(
                    "the log may still hold messages of " + String.join(", ", kept)
                            + ", or Kafka's clients still use them: stop those, and wait for retention or run `weft admin trim`");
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
