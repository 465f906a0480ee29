package io.weft.core.topic;

import static io.weft.protocol.topic.TopicMessages.TOPICS_AT_ONCE;

import io.weft.core.api.FrontRoutes;
import io.weft.core.api.PendingChange;
import io.weft.core.api.RequestLimiter;
import io.weft.core.broker.BrokerSettings;
import io.weft.core.broker.TopicRegistration.RegisterTopics;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.context.SettingsInForce;
import io.weft.core.context.ShardRouter;
import io.weft.core.host.Settings;
import io.weft.core.legacy.EarlierFloors;
import io.weft.core.settings.KafkaSettings;
import io.weft.core.topic.TopicRegistry.AdoptTopics;
import io.weft.core.topic.TopicRegistry.DeleteEmptyTopics;
import io.weft.core.topic.TopicRegistry.EditTopics;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Partner;
import io.weft.core.view.Tree;
import io.weft.protocol.admin.DeleteTopics;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.net.Reply;
import io.weft.protocol.publish.ListTopics;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.topic.TopicMessages.AskExpired;
import io.weft.protocol.topic.TopicMessages.AskTopics;
import io.weft.protocol.topic.TopicMessages.ChangeTopics;
import io.weft.protocol.topic.TopicMessages.DescribeTopics;
import io.weft.protocol.topic.TopicMessages.Described;
import io.weft.protocol.topic.TopicMessages.Expired;
import io.weft.protocol.topic.TopicMessages.Page;
import io.weft.protocol.topic.TopicMessages.Refusals;
import io.weft.protocol.topic.TopicMessages.UseTopics;
import io.weft.protocol.topic.TopicMessages.WithholdTopics;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has any node show and change topics, on its front's loop. The node that leads the root also has it adopt them. */
public final class TopicRoutes {
    private static final int DESCRIBED_AT_ONCE = 64;
    private static final int MOST_ASKED_BY_NAME = 32;

    private static final Failure NOT_COPIED =
            new Failure(Failure.Code.UNAVAILABLE, "this standby has not finished its first copy: see `weft status`");

    private final Settings own;
    private final EarlierFloors floors = new EarlierFloors();
    private final Backoff backoff = new Backoff(Times.LONGEST_BACKOFF_NS / 256, Times.LONGEST_BACKOFF_NS);
    private @Nullable ShardRouter router;
    private @Nullable TopicFollower follower;
    private int askedByName;
    private boolean adopting;

    private TopicRoutes(Settings own) {
        this.own = own;
    }

    public static void addTo(FrontRoutes front, Agent agent, Settings own) {
        TopicRoutes routes = new TopicRoutes(own);
        front.onRequest(ListTopics.class, new RequestLimiter<>(1, TopicRoutes::list));
        front.onRequest(DescribeTopics.class, new RequestLimiter<>(DESCRIBED_AT_ONCE, routes::describe));
        front.onRequest(AskTopics.class, new RequestLimiter<>(4, routes::page));
        front.onRequest(AskExpired.class, new RequestLimiter<>(DESCRIBED_AT_ONCE, TopicRoutes::expired));
        front.onRequest(UseTopics.class, new RequestLimiter<>(4, routes::use, TopicRoutes::ownerOf));
        front.onRequest(WithholdTopics.class, new RequestLimiter<>(4, TopicRoutes::withhold));
        front.onChange(ChangeTopics.class, TopicRoutes::change);
        front.onChange(
                DeleteTopics.class,
                (Cluster cluster, DeleteTopics request, PendingChange<DeleteTopics.Outcome> change) ->
                        submit(request.topics(), new DeleteEmptyTopics(request.topics()), change));
        agent.onJoined(front.loop(), cluster -> {
            cluster.onChange(() -> routes.adopt(cluster));
            routes.adopt(cluster);
        });
    }

    private static void list(Cluster cluster, ListTopics request, Reply<ListTopics.Names> reply) {
        cluster.askRoot(
                new ListTopics(),
                all -> reply.send(new ListTopics.Names(all.topics().stream()
                        .filter(topic -> maySee(reply, topic))
                        .toList())),
                reply::fail);
    }

    private void describe(Cluster cluster, DescribeTopics request, Reply<Described> reply) {
        MalformedException.require(request.topics().size() <= TOPICS_AT_ONCE, "too many topics");
        if (request.whenSettled()) {
            if (FrontRoutes.isAdmin(reply)) {
                cluster.askRoot(request, reply::send, reply::fail);
            }
            return;
        }
        // Readers of release 0.5 would apply floors that do not reach them yet.
        boolean knowsReach = reply.session().connection().peerRelease() >= 6;
        find(
                cluster,
                request.topics().stream()
                        .distinct()
                        .filter(topic -> maySee(reply, topic))
                        .toList(),
                found -> reply.send(new Described(
                        found.stream()
                                .filter(topic -> !request.onlyWithFloors()
                                        || topic.highestFloor()
                                                > (topic.settings().outlivesLog()
                                                        ? 0
                                                        : ArchiveBounds.logStart(cluster.view())))
                                .map(topic -> knowsReach ? topic : topic.forReaders())
                                .toList(),
                        new long[0],
                        cluster.view().hasFormat(6))),
                reply::fail);
    }

    /** The leader would send the whole table to each of many nodes. So there, one that is asked little keeps no copy. */
    private void find(Cluster cluster, List<String> names, Consumer<List<Topic>> onFound, Consumer<Failure> onFailure) {
        ClusterView view = cluster.view();
        int count = Math.max(1, names.size());
        if (follower == null
                && askedByName + count <= MOST_ASKED_BY_NAME
                && Tree.mayBeLarge(view)
                && view.hasFormat(6)
                && TopicRegistry.isAdopted(view)) {
            askedByName += count;
            cluster.askRoot(
                    new TopicRegistry.AskRecords(names),
                    records -> {
                        askedByName -= count;
                        onFound.accept(records.found());
                    },
                    failure -> {
                        askedByName -= count;
                        onFailure.accept(failure);
                    });
            return;
        }
        TopicFollower table = follower = follower == null
                ? new TopicFollower((ask, onPage, onRefused) -> page(cluster, ask, onPage, onRefused))
                : follower;
        table.sync(
                () -> onFound.accept(names.stream()
                        .map(table::topic)
                        .filter(Objects::nonNull)
                        .toList()),
                onFailure);
    }

    private void page(Cluster cluster, AskTopics ask, Reply<Page> reply) {
        if (FrontRoutes.isAdmin(reply)) {
            page(cluster, ask, reply::send, reply::fail);
        }
    }

    /** Before the adoption the root is asked last, so every position that was given out before the question lies below the base. */
    private void page(Cluster cluster, AskTopics ask, Consumer<Page> onPage, Consumer<Failure> onFailure) {
        if (ask.version() > 0 || TopicRegistry.isAdopted(cluster.view())) {
            cluster.askRoot(ask, onPage, onFailure);
            return;
        } else if (Partner.in(cluster.view()).role() == Pairing.Role.STARTING) {
            cluster.loop().execute(() -> onFailure.accept(NOT_COPIED));
            return;
        }
        Consumer<Failure> onRefused = failure -> {
            if (failure.equals(TopicRegistry.ADOPTED)) {
                cluster.askRoot(ask, onPage, onFailure);
            } else {
                onFailure.accept(failure);
            }
        };
        Consumer<List<Topic>> unlessAdopted = topics -> cluster.askRoot(
                new ListTopics(true),
                listed -> onPage.accept(new Page(true, topics, false, 0, 0, 0, 0, null, null)),
                onRefused);
        OldTopics.readEntries(
                router(cluster),
                entries -> cluster.askRoot(
                        new ListTopics(true),
                        listed -> floors.add(
                                cluster,
                                OldTopics.of(listed.topics(), entries, defaultPartitions(cluster), Topic.NO_BASE),
                                unlessAdopted,
                                onFailure),
                        onRefused),
                onFailure);
    }

    /** A leader of release 0.5 cannot tell, so nothing counts as expired until the upgrade has ended. */
    private static void expired(Cluster cluster, AskExpired ask, Reply<Expired> reply) {
        if (!FrontRoutes.isAdmin(reply)) {
            return;
        }
        if (cluster.view().hasFormat(6)) {
            cluster.askRoot(ask, reply::send, reply::fail);
        } else {
            reply.send(new Expired(0));
        }
    }

    private void use(Cluster cluster, UseTopics request, Reply<Done> reply) {
        List<String> topics = checked(request.topics());
        if (topics.stream().allMatch(topic -> sender(reply).may(Right.PUBLISH, topic))) {
            int quota = SettingsInForce.over(own, cluster.view()).get(BrokerSettings.TOPICS_MAX);
            String owner = ownerOf(request, sender(reply));
            RegisterTopics command = RegisterTopics.of(topics, quota, owner, cluster.view());
            cluster.askRoot(
                    request.unlessWithheld() && cluster.view().hasFormat(7) ? command.heedingWithheld() : command,
                    listed -> {
                        if (listed.unsettled().isEmpty()) {
                            reply.send(new Done());
                        } else {
                            reply.fail(TopicRegistry.UNSETTLED);
                        }
                    },
                    reply::fail);
        } else {
            reply.fail(Failure.Code.DENIED, "creating a topic takes the right to publish to it");
        }
    }

    private static void withhold(Cluster cluster, WithholdTopics request, Reply<Done> reply) {
        if (!FrontRoutes.isAdmin(reply)) {
            return;
        }
        if (cluster.view().hasFormat(7)) {
            cluster.askRoot(new TopicRegistry.WithholdNames(checked(request.topics())), reply::send, reply::fail);
        } else {
            reply.send(new Done());
        }
    }

    private static List<String> checked(List<String> topics) {
        MalformedException.require(
                topics.size() <= TOPICS_AT_ONCE && topics.stream().allMatch(Topics::isValid), "bad topics");
        return topics;
    }

    private static String ownerOf(UseTopics request, Principal sender) {
        return sender == Principal.TRUSTED ? request.owner() : sender.name();
    }

    private static void change(Cluster cluster, ChangeTopics request, PendingChange<Refusals> change) {
        submit(request.changes(), new EditTopics(request.changes(), request.checkOnly()), change);
    }

    private static <R> void submit(List<?> topics, Request<R> command, PendingChange<R> change) {
        if (topics.size() > TOPICS_AT_ONCE) {
            change.fail(new Failure(Failure.Code.INVALID, "change " + TOPICS_AT_ONCE + " topics at a time at most"));
        } else {
            change.submit(command);
        }
    }

    private void adopt(Cluster cluster) {
        if (adopting
                || TopicRegistry.isAdopted(cluster.view())
                || cluster.view().leader() != cluster.self().id()) {
            return;
        }
        adopting = true;
        Runnable later = () -> cluster.loop().schedule(backoff.nextNs(), () -> {
            adopting = false;
            adopt(cluster);
        });
        OldTopics.readEntries(
                router(cluster),
                entries -> cluster.askRoot(
                        new AdoptTopics(entries, defaultPartitions(cluster)),
                        done -> later.run(),
                        failure -> later.run()),
                failure -> later.run());
    }

    private int defaultPartitions(Cluster cluster) {
        return SettingsInForce.over(own, cluster.view()).get(KafkaSettings.PARTITIONS);
    }

    private ShardRouter router(Cluster cluster) {
        router = router == null ? new ShardRouter(cluster) : router;
        return router;
    }

    private static boolean maySee(Reply<?> reply, String topic) {
        return sender(reply).may(Right.READ, topic) || sender(reply).may(Right.PUBLISH, topic);
    }

    private static Principal sender(Reply<?> reply) {
        return reply.session().connection().principal();
    }
}
