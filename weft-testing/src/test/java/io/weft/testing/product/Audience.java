package io.weft.testing.product;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.ReaderBuilder;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.product.Removal.Path;
import io.weft.testing.product.WeftFollower.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** All readers of a run: those that follow it throughout, and those that read everything anew on each path for an audit. */
final class Audience {
    /** By their names. */
    final Map<String, Account> groups = new TreeMap<>();

    /** What heads had both gathered and sent to readers, at the audit at which that was most. A restart forgets it. */
    long bytesThroughHeads;

    private final Stage stage;
    private final OffsetBook book;
    private final List<Follower> followers = new ArrayList<>();
    private int names;
    private boolean isAway;

    Audience(Stage stage, OffsetBook book) {
        this.stage = stage;
        this.book = book;
        tick();
    }

    /** Replaces all followers with new ones. */
    void gather() {
        followers.clear();
        groups.clear();
        followWholeLog(stage.pick(List.of(Kind.values())));
        for (String topic : TopicOperator.NAMES) {
            followTopics(stage.pick(List.of(Kind.values())), List.of(topic));
            followPartition(topic, stage.random.nextInt(2));
        }
        followTopics(stage.pick(List.of(Kind.values())), List.of(stage.pick(TopicOperator.COMPACTED), "plain"));
        addAny();
        followOverHttp(List.of(stage.pick(TopicOperator.NAMES)), false);
        followOverHttp(List.of(stage.pick(TopicOperator.COMPACTED), "plain"), true);
    }

    /** Weft's groups leave if they may have lost their places. Other followers keep their own. */
    void onRecovery(RecoveryPlan plan) {
        boolean setsBack = plan.setBackBuckets().length + plan.emptiedBuckets().length > 0;

        if (setsBack) {
            groups.clear();
        }
        followers.removeIf(follower -> setsBack
                && (follower instanceof HttpFollower || (follower instanceof WeftFollower own && own.isInGroup())));
    }

    /** One more reader, of a few topics. */
    void addAny() {
        followTopics(
                stage.pick(List.of(Kind.values())),
                Stream.generate(() -> stage.pick(TopicOperator.NAMES))
                        .limit(3)
                        .distinct()
                        .toList());
    }

    /** One more reader of a compacted topic, alone or with one that is not. */
    void addOf(String topic) {
        followTopics(
                stage.pick(List.of(Kind.values())),
                stage.pick(List.of(List.of(topic), List.of(topic, "plain"), List.of(topic, "kept"))));
    }

    /** Every client ends before a new history is made, and followers resume afterwards. */
    void leaveDuring(Runnable change) {
        isAway = true;
        stage.endClients();
        change.run();
        stage.endClients();
        isAway = false;
    }

    /** Call it when the cluster is whole, and every publish has its outcome. */
    void audit() {
        int lasting = followers.size();
        followWholeLog(Kind.BOOKMARK);
        followTopics(Kind.BOOKMARK, TopicOperator.NAMES);
        for (String topic : TopicOperator.NAMES) {
            followTopics(Kind.BOOKMARK, List.of(topic));
            followKey(topic, Writers.anyKey(stage));
            IntStream.range(0, stage.records.get(topic).partitions())
                    .forEach(partition -> followPartition(topic, partition));
        }
        TopicOperator.COMPACTED.forEach(topic -> followTopics(Kind.BOOKMARK, List.of(topic, "plain")));
        long end = stage.cluster.status().end();
        followers.forEach(follower -> follower.hurryTo(end));
        for (int seconds = 0; seconds < 120 && !followers.stream().allMatch(Follower::isDone); seconds++) {
            stage.world.run(ofSeconds(1));
        }
        stage.ledger.settle();
        double passed = Math.min(
                stage.cluster.metric("weft.relay.pulled.bytes"), stage.cluster.metric("weft.relay.sent.bytes"));
        bytesThroughHeads = Math.max(bytesThroughHeads, (long) passed);
        assertThat(followers.stream().filter(follower -> !follower.isDone()))
                .as("readers that do not reach the end, %d", end)
                .isEmpty();
        followers.stream().map(follower -> follower.account).distinct().forEach(Account::check);
        followers.subList(lasting, followers.size()).forEach(Follower::leave);
        followers.subList(lasting, followers.size()).clear();
        followers.forEach(Follower::relax);
    }

    /** The same with new readers alone, at a standby that has caught up. */
    void auditAt(SimCluster standby) {
        List<Follower> lasting = List.copyOf(followers);
        followers.clear();
        stage.readAt(standby);
        audit();
        stage.readAt(stage.cluster);
        followers.addAll(lasting);
    }

    private void followWholeLog(Kind kind) {
        follow(kind, "the whole log", Path.WHOLE_LOG, sent -> true, builder -> builder);
    }

    private void followTopics(Kind kind, List<String> topics) {
        follow(
                kind,
                topics.toString(),
                Path.NAMED_TOPICS,
                sent -> topics.contains(sent.topic()),
                builder -> builder.topics(topics));
    }

    /** A group that shares its keys has one member over HTTP, and one of either kind. */
    private void followOverHttp(List<String> topics, boolean isShared) {
        String name = "HTTP-" + names++;
        Account account =
                new Account(stage, name + " of " + topics, Path.NAMED_TOPICS, sent -> topics.contains(sent.topic()));
        groups.put(name, account);
        followers.add(new HttpFollower(stage, account, name, isShared, topics));
        if (isShared) {
            followers.add(
                    stage.random.nextBoolean()
                            ? new HttpFollower(stage, account, name, true, topics)
                            : new WeftFollower(
                                    stage,
                                    account,
                                    Kind.SHARED,
                                    builder ->
                                            builder.topics(topics).group(name).sharedByKey()));
        }
    }

    private void followKey(String topic, String key) {
        follow(
                        Kind.BOOKMARK,
                        key + " in " + topic,
                        Path.NAMED_TOPICS,
                        sent -> sent.topic().equals(topic) && sent.key().equals(key),
                        builder -> builder.topics(topic).key(key.getBytes(UTF_8)))
                // While journal/bugs/groups-key-or-until-reader-told-falsely.md is open.
                .mayBeToldOf(sent -> sent.topic().equals(topic));
    }

    private void followPartition(String topic, int partition) {
        followers.add(new KafkaFollower(stage, book, "consumer-" + names++, new TopicPartition(topic, partition)));
    }

    private Account follow(
            Kind kind, String what, Path path, Predicate<Sent> wants, Function<ReaderBuilder, ReaderBuilder> filter) {
        String name = kind + "-" + names++;
        Account account = new Account(stage, name + " of " + what, path, wants);
        if (kind != Kind.BOOKMARK) {
            groups.put(name, account);
        }
        for (int members = kind == Kind.SHARED ? 2 : 1; members > 0; members--) {
            followers.add(new WeftFollower(stage, account, kind, filter.andThen(builder -> switch (kind) {
                case BOOKMARK -> builder;
                case GROUP -> builder.group(name);
                case COUNTING -> builder.group(name).countDeliveries();
                case SHARED -> builder.group(name).sharedByKey();
            })));
        }
        return account;
    }

    private void tick() {
        if (!isAway) {
            followers.forEach(Follower::tick);
        }
        stage.world.after(ofMillis(20), this::tick);
    }
}
