package io.weft.core.group;

import io.weft.client.KafkaGroups;
import io.weft.core.access.Authenticator;
import io.weft.core.api.FrontRoutes;
import io.weft.core.api.RequestLimiter;
import io.weft.core.context.Cluster;
import io.weft.core.context.ShardRouter;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.AskNeverRead;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.CountHandout;
import io.weft.protocol.group.GroupMessages.DeleteGroup;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.group.GroupMessages.FinishMember;
import io.weft.protocol.group.GroupMessages.GroupNames;
import io.weft.protocol.group.GroupMessages.GroupRequest;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.JoinAt;
import io.weft.protocol.group.GroupMessages.Joined;
import io.weft.protocol.group.GroupMessages.KeepMember;
import io.weft.protocol.group.GroupMessages.LeaveGroup;
import io.weft.protocol.group.GroupMessages.ListGroups;
import io.weft.protocol.group.GroupMessages.News;
import io.weft.protocol.group.GroupMessages.NoteDelivery;
import io.weft.protocol.group.GroupMessages.ReadFence;
import io.weft.protocol.group.GroupMessages.ReleaseSlots;
import io.weft.protocol.group.GroupMessages.ResetGroup;
import io.weft.protocol.group.GroupMessages.SkipMessage;
import io.weft.protocol.group.PresenceMessages.DescribeMembers;
import io.weft.protocol.group.PresenceMessages.KeepPresent;
import io.weft.protocol.group.PresenceMessages.MemberReports;
import io.weft.protocol.group.PresenceMessages.Presence;
import io.weft.protocol.group.SlotMarks;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.net.Reply;
import io.weft.protocol.transaction.HoldOffsets;
import io.weft.protocol.transaction.PrepareCommit;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes clients' requests about groups on any node, checks their rights, and passes them to the group's shard. */
public final class GroupRoutes {
    /** A description can take a MiB, and that of the table of Kafka's topics three. */
    private static final int DESCRIPTIONS_AT_ONCE = 8;

    private final FrontRoutes front;
    private final Authenticator users;
    private @Nullable ShardRouter router;

    /** For a node's own pages: whose rights a group that names no topics reads with. It needs the admin right. */
    @Tag(0x4D7A19C4)
    public record AskReadScope(String group) implements Request<ReadScope> {}

    /** See {@link Principal#readScope}. */
    public record ReadScope(long scope) {}

    private GroupRoutes(FrontRoutes front, Authenticator users) {
        this.users = users;
        this.front = front;
    }

    public static void addTo(FrontRoutes front, Authenticator users) {
        GroupRoutes routes = new GroupRoutes(front, users);
        front.onRequest(JoinAt.class, routes::join);
        front.onRequest(
                KeepMember.class,
                (Cluster cluster, KeepMember keep, Reply<News> reply) -> routes.keep(cluster, keep, null, reply));
        front.onRequest(
                KeepPresent.class,
                (Cluster cluster, KeepPresent beat, Reply<News> reply) ->
                        routes.keep(cluster, beat.keep(), beat.presence(), reply));
        front.onRequest(CommitSlots.class, routes::commit);
        front.onRequest(CommitPassing.class, routes::commitPassing);
        front.onRequest(PrepareCommit.class, routes::prepare);
        front.onRequest(HoldOffsets.class, routes::hold);
        routes.forward(ReleaseSlots.class);
        routes.forward(FinishMember.class);
        routes.forward(NoteDelivery.class);
        routes.forward(CountHandout.class);
        routes.forward(SkipMessage.class);
        routes.forward(LeaveGroup.class);
        routes.forward(ResetGroup.class);
        routes.forward(DeleteGroup.class);
        routes.forward(CommitOffsets.class);
        routes.forward(ReadFence.class);
        front.onRequest(AskNeverRead.class, routes::askNeverRead);
        front.onRequest(DescribeGroup.class, new RequestLimiter<>(DESCRIPTIONS_AT_ONCE, routes::describe));
        front.onRequest(DescribeMembers.class, new RequestLimiter<>(DESCRIPTIONS_AT_ONCE, routes::describeMembers));
        front.onRequest(AskReadScope.class, new RequestLimiter<>(DESCRIPTIONS_AT_ONCE, routes::readScope));
        front.onRequest(ListGroups.class, new RequestLimiter<>(1, routes::list));
    }

    private <R, Q extends GroupRequest<R>> void forward(Class<Q> type) {
        front.onRequest(
                type,
                (Cluster cluster, Q request, Reply<R> reply) -> ask(cluster, Right.GROUP, request, reply, reply::send));
    }

    /** It tells only of topics that the sender may read, and of none while a shard may run release 0.5. */
    private void askNeverRead(Cluster cluster, AskNeverRead request, Reply<AskNeverRead.NeverRead> reply) {
        Principal sender = reply.session().connection().principal();
        if (cluster.view().hasFormat(6) && request.topics().stream().allMatch(topic -> sender.may(Right.READ, topic))) {
            ask(cluster, Right.GROUP, request, reply, reply::send);
        } else {
            reply.send(new AskNeverRead.NeverRead(List.of()));
        }
    }

    /** With no topics named, rights that have since been widened would have the group pass over the new topics. */
    private void join(Cluster cluster, JoinAt at, Reply<Joined> reply) {
        Runnable pass = () -> passJoin(cluster, at, reply);
        if (at.join().topics().isEmpty()) {
            users.confirmReadRights(reply.session().connection().principal(), pass, reply::fail);
        } else {
            pass.run();
        }
    }

    private void passJoin(Cluster cluster, JoinAt at, Reply<Joined> reply) {
        Principal sender = reply.session().connection().principal();
        for (String topic : at.join().topics()) {
            if (!sender.may(Right.READ, topic)) {
                reply.fail(Failure.Code.DENIED, "no right to read topic " + topic + ": use credentials that have it");
                return;
            }
        }
        JoinAt join = new JoinAt(
                at.join().from(sender),
                at.revision(),
                0,
                located(at.presence(), reply),
                cluster.view().hasFormat(6));
        ask(cluster, Right.GROUP, join, reply, reply::send);
    }

    private void keep(Cluster cluster, KeepMember keep, @Nullable Presence presence, Reply<News> reply) {
        Coordinator.KeepLimited limited = new Coordinator.KeepLimited(keep, scopeOf(reply), located(presence, reply));
        ask(cluster, Right.GROUP, limited, reply, reply::send);
    }

    private static @Nullable Presence located(@Nullable Presence presence, Reply<?> reply) {
        return presence == null
                ? null
                : presence.from(reply.session().connection().peerHost());
    }

    private void describeMembers(Cluster cluster, DescribeMembers describe, Reply<MemberReports> reply) {
        ask(cluster, Right.WATCH, describe, reply, reply::send);
    }

    private void commit(Cluster cluster, CommitSlots commit, Reply<Done> reply) {
        ask(cluster, Right.GROUP, new Coordinator.CommitLimited(commit, scopeOf(reply)), reply, reply::send);
    }

    private void prepare(Cluster cluster, PrepareCommit asked, Reply<Done> reply) {
        ask(cluster, Right.GROUP, asked.from(reply.session().connection().principal()), reply, reply::send);
    }

    private void hold(Cluster cluster, HoldOffsets asked, Reply<Done> reply) {
        if (reply.session().connection().principal() == Principal.TRUSTED) {
            ask(cluster, Right.GROUP, asked, reply, reply::send);
        } else {
            reply.fail(Failure.Code.DENIED, "only a Kafka listener may ask this");
        }
    }

    private void commitPassing(Cluster cluster, CommitPassing asked, Reply<Done> reply) {
        ask(
                cluster,
                Right.GROUP,
                new CommitPassing(asked.commit(), asked.slots(), asked.passed(), scopeOf(reply)),
                reply,
                reply::send);
    }

    private static long scopeOf(Reply<?> reply) {
        return reply.session().connection().principal().readScope();
    }

    private void readScope(Cluster cluster, AskReadScope request, Reply<ReadScope> reply) {
        if (FrontRoutes.isAdmin(reply)) {
            ask(
                    cluster,
                    Right.WATCH,
                    new Coordinator.DescribeReading(request.group()),
                    reply,
                    reading -> reply.send(new ReadScope(reading.readScope())));
        }
    }

    private void describe(Cluster cluster, DescribeGroup describe, Reply<GroupState> reply) {
        ask(
                cluster,
                Right.WATCH,
                describe,
                reply,
                state -> reply.send(seenBy(reply.session().connection().principal(), describe.group(), state)));
    }

    /** Leaves out the topics whose lag the user may not see, with their marks, Kafka's offsets and its members' subscriptions. */
    public static GroupState seenBy(Principal user, String group, GroupState state) {
        if (user.mayAll(Right.READ)) {
            return state;
        }
        Set<String> hidden = KafkaGroups.partitionOffsets(KafkaGroups.byName(state.offsets())).keySet().stream()
                .filter(name -> !user.maySeeLag(
                        group, KafkaGroups.topicOf(name).stream().toList()))
                .collect(Collectors.toSet());
        Predicate<String> sees = topic -> user.maySeeLag(group, List.of(topic));
        List<GroupMessages.Offset> seen = state.offsets().stream()
                .filter(offset -> SlotMarks.topicOf(offset).stream().allMatch(sees))
                .filter(offset -> !hidden.contains(offset.name())
                        && !offset.name().equals(KafkaGroups.PENDING)
                        && (hidden.isEmpty() || !offset.name().equals(KafkaGroups.ROSTER)))
                .toList();
        return new GroupState(
                state.shared(),
                state.topics().stream()
                        .map(topic -> sees.test(topic) ? topic : GroupMessages.HIDDEN_TOPICS)
                        .distinct()
                        .sorted()
                        .toList(),
                state.generation(),
                state.members(),
                state.owners(),
                state.positions(),
                state.fence(),
                seen);
    }

    private <R> void ask(Cluster cluster, Right needed, GroupRequest<R> request, Reply<?> reply, Consumer<R> onReply) {
        String group = request.group();
        if (!GroupMessages.isValidName(group)) {
            reply.fail(Failure.Code.INVALID, GroupMessages.NAME_RULE);
        } else if (!may(reply, needed, group)) {
            reply.fail(Failure.Code.DENIED, "no right to group " + group + ": use credentials that have it");
        } else if (GroupMessages.isReserved(group) && !mayAskOfReserved(reply, request)) {
            reply.fail(
                    Failure.Code.DENIED,
                    "group " + group + " is Weft's own: use a name that does not start with __weft_");
        } else if (!cluster.view().hasFormat(request.release())) {
            reply.fail(Request.TOO_NEW);
        } else {
            router(cluster).askAboutName(Buckets.ofName(group), withUser(request, reply), onReply, reply::fail);
        }
    }

    /** A node passes on the user that it serves. */
    private static <R> GroupRequest<R> withUser(GroupRequest<R> request, Reply<?> reply) {
        if (!(request instanceof GroupMessages.Creating<R> creating)) {
            return request;
        }
        Principal sender = reply.session().connection().principal();
        long user = sender.mayAll(Right.ADMIN) ? creating.user() : sender.id();
        return creating.forUser(user);
    }

    private void list(Cluster cluster, ListGroups request, Reply<GroupNames> reply) {
        int first = request.firstBucket();
        MalformedException.require(first >= 0 && first < Buckets.COUNT, "no such bucket");
        ShardInfo shard = cluster.view().shardOf(first);
        if (shard == null) {
            reply.fail(Failure.Code.UNAVAILABLE, "the cluster has no shards yet: try again, or check `weft status`");
            return;
        }
        router(cluster)
                .ask(
                        first,
                        new Coordinator.ListBuckets(first, shard.endBucket(), 0, 0),
                        all -> {
                            List<String> allowed = all.names().stream()
                                    .filter(group -> may(reply, Right.WATCH, group))
                                    .toList();
                            reply.send(new GroupNames(allowed, all.endBucket()));
                        },
                        reply::fail);
    }

    private static boolean may(Reply<?> reply, Right right, String group) {
        return reply.session().connection().principal().may(right, group);
    }

    private static boolean mayAskOfReserved(Reply<?> reply, GroupRequest<?> request) {
        return !(request instanceof GroupMessages.Change || request instanceof JoinAt)
                || (request instanceof CommitOffsets
                        && reply.session().connection().principal() == Principal.TRUSTED);
    }

    private ShardRouter router(Cluster cluster) {
        if (router == null) {
            router = new ShardRouter(cluster);
        }
        return router;
    }
}
