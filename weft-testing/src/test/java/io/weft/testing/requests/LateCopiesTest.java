package io.weft.testing.requests;

import static io.weft.testing.requests.Operator.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.protocol.admin.AccessMessages;
import io.weft.protocol.admin.AccessMessages.AddUser;
import io.weft.protocol.admin.AccessMessages.KeyId;
import io.weft.protocol.admin.AccessMessages.ListUsers;
import io.weft.protocol.admin.AccessMessages.RevokeKey;
import io.weft.protocol.admin.AccessMessages.RevokeUser;
import io.weft.protocol.admin.AccessMessages.Rights;
import io.weft.protocol.admin.AccessMessages.User;
import io.weft.protocol.admin.AdminMessages.ChangeFaults;
import io.weft.protocol.admin.AdminMessages.Drain;
import io.weft.protocol.admin.AdminMessages.MoveShard;
import io.weft.protocol.admin.AdminMessages.Remove;
import io.weft.protocol.admin.AdminMessages.Reshard;
import io.weft.protocol.admin.AdminMessages.Trim;
import io.weft.protocol.admin.DeleteTopics;
import io.weft.protocol.admin.QuotaMessages.ChangeQuota;
import io.weft.protocol.admin.SettingsMessages.ChangeSettings;
import io.weft.protocol.front.Status;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.CountHandout;
import io.weft.protocol.group.GroupMessages.DeleteGroup;
import io.weft.protocol.group.GroupMessages.FinishMember;
import io.weft.protocol.group.GroupMessages.JoinAt;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.group.GroupMessages.LeaveGroup;
import io.weft.protocol.group.GroupMessages.NoteDelivery;
import io.weft.protocol.group.GroupMessages.ReleaseSlots;
import io.weft.protocol.group.GroupMessages.ResetGroup;
import io.weft.protocol.group.GroupMessages.SkipMessage;
import io.weft.protocol.publish.ClosePublisher;
import io.weft.protocol.publish.DeleteName;
import io.weft.protocol.publish.NameNote;
import io.weft.protocol.publish.OpenForUser;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.OpenPublisher.Conflict;
import io.weft.protocol.publish.OpenWithRepeats;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicMessages.ChangeTopics;
import io.weft.protocol.wire.Request;
import io.weft.testing.formats.WireTypes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every kind of request that changes something is recorded during a call, and delivered again after later work that it would
 * undo. Nothing that a client can see may change.
 */
class LateCopiesTest {
    private static final String NAME = "gateway";

    /** They store nothing. A heartbeat only lengthens a session. */
    private static final Set<String> READS = Set.of(
            "AskBounds",
            "AskIndexers",
            "AskKept",
            "AskLags",
            "AskOutcome",
            "AskPin",
            "AskPlaces",
            "AskReach",
            "AskResume",
            "AskRetention",
            "AskRootRemains",
            "AskTopics",
            "AskExpired",
            "DescribeTopics",
            "AskGivenUp",
            "AskTopicCounts",
            "AskNeverRead",
            "Describe",
            "DescribeGroup",
            "DescribeMembers",
            "DescribeQuota",
            "Echo",
            "Interest",
            "KeepMember",
            "KeepPresent",
            "ListGroups",
            "ListLeftKeys",
            "PlanPromotion",
            "ListProducers",
            "ListSettings",
            "ListUnfitBrokers",
            "ListTopics",
            "ListTransactions",
            "ListUsers",
            "Locate",
            "OfferOffsets",
            "PlanSelectedRead",
            "ReadFence",
            "ReadSnapshot",
            "ReadArchive",
            "SeekArchive",
            "SeekTime",
            "Status");

    /**
     * The first only wraps others. A recovery ends the history, and with it every client: see {@code LossRecoveryTest}. Only a recovery undoes {@code AcceptRepeats}. Consent to a
     * cold start is in {@link LateConsentTest}. {@code UseTopics} does what a late message would, and {@code WithholdTopics} changes no topic. A backup's
     * requests are in {@link LateBackupTest}, and a standby's in {@code SwitchAndPromotionTest} and {@code FailbackTest}.
     */
    private static final Set<String> WITHOUT_A_CASE = Set.of(
            "ChangeCluster",
            "UseTopics",
            "WithholdTopics",
            "PlanRecovery",
            "AcceptRepeats",
            "RecoverAt",
            "StartWithout",
            "BeginBackup",
            "RenewBackup",
            "KeepBackup",
            "ReleaseHold",
            "SwitchRoles",
            "Promote",
            "FailBack",
            "Detach");

    /** {@code call} sends the requests, and {@code later} does what they must not undo. */
    record Case(String name, List<Class<?>> requests, Consumer<Operator> call, Consumer<Operator> later) {
        @Override
        public String toString() {
            return name;
        }
    }

    static Stream<Case> cases() {
        return Stream.of(adminsCases(), groupsCases(), deliveriesCases(), publishersCases(), TransactionCases.all())
                .flatMap(List::stream);
    }

    private static List<Case> adminsCases() {
        return List.of(
                new Case(
                        "a short retention, then a long one",
                        List.of(ChangeSettings.class),
                        o -> o.await(o.admin.changeSettings(Map.of("retention.time", "1h"))),
                        o -> o.await(o.admin.changeSettings(Map.of("retention.time", "30d")))),
                new Case(
                        "a low quota, then none",
                        List.of(ChangeQuota.class),
                        o -> o.await(o.admin.changeQuota("*", Map.of("topics", "1"))),
                        o -> o.await(o.admin.changeQuota("*", Map.of("topics", "default")))),
                new Case(
                        "a trim past the end, then more messages",
                        List.of(Trim.class),
                        o -> assertThat(o.failure(o.admin.trim(150)))
                                .hasMessageStartingWith("position 150 is past the end"),
                        o -> o.publish(100)),
                new Case(
                        "a drain that is cancelled",
                        List.of(Drain.class),
                        o -> o.await(o.admin.drain(5)),
                        o -> o.await(o.admin.undrain(5))),
                new Case(
                        "a refused removal of a node that stops later",
                        List.of(Remove.class),
                        o -> assertThat(o.failure(o.admin.remove(5))).hasMessageContaining("stop it first"),
                        o -> o.cluster.stop(5)),
                new Case(
                        "f is lowered, and raised again",
                        List.of(ChangeFaults.class),
                        o -> o.await(o.admin.changeFaults(0)),
                        o -> o.await(o.admin.changeFaults(1))),
                new Case(
                        "two reshardings",
                        List.of(Reshard.class),
                        o -> o.await(o.admin.reshard(2)),
                        o -> o.await(o.admin.reshard(6))),
                new Case(
                        "two moves of a shard",
                        List.of(MoveShard.class),
                        o -> o.await(o.admin.move(firstShard(o), 5)),
                        o -> o.await(o.admin.move(firstShard(o), 4))),
                new Case(
                        "a user who is revoked",
                        List.of(AddUser.class),
                        o -> addUser(o, "old"),
                        LateCopiesTest::revokeUser),
                new Case(
                        "a revocation, then a new token",
                        List.of(RevokeUser.class, RevokeKey.class),
                        o -> {
                            revokeUser(o);
                            o.await(o.admin.change(new RevokeKey(new KeyId(1, 2))));
                        },
                        o -> addUser(o, "new")),
                new Case(
                        "a deletion of a Kafka topic that is created again",
                        List.of(ChangeTopics.class),
                        o -> {
                            createKafkaTopic(o, 4);
                            assertThat(o.await(o.admin.deleteEmptyTopics(List.of("clicks"))))
                                    .containsExactly("clicks");
                        },
                        o -> createKafkaTopic(o, 8)),
                new Case(
                        "the same deletion by a client of release 0.3",
                        List.of(DeleteTopics.class),
                        o -> {
                            createKafkaTopic(o, 4);
                            assertThat(o.await(o.admin.change(new DeleteTopics(List.of("clicks"), 7, false)))
                                            .deleted())
                                    .containsExactly("clicks");
                        },
                        o -> createKafkaTopic(o, 8)));
    }

    private static List<Case> groupsCases() {
        return List.of(
                new Case(
                        "a join, then the group's deletion",
                        List.of(JoinAt.class, JoinGroup.class),
                        o -> o.await(o.member(ReaderBuilder::fromEnd).closeAsync()),
                        o -> o.await(o.groups.deleteAsync(GROUP))),
                new Case(
                        "a join, then one with other topics",
                        List.of(JoinAt.class, JoinGroup.class),
                        o -> o.await(o.member(terms -> terms.topics("a")).closeAsync()),
                        o -> o.await(o.member(terms -> terms.topics("a", "b")).closeAsync())),
                new Case(
                        "members' commits, releases and leaves, then another member",
                        List.of(CommitSlots.class, ReleaseSlots.class, LeaveGroup.class),
                        LateCopiesTest::shareAndLeave,
                        o -> o.member(terms -> terms)),
                new Case(
                        "a commit of an accepted loss, then a reset to a position",
                        List.of(CommitPassing.class),
                        o -> {
                            o.await(o.admin.topics().create("gone", 1, Map.of()));
                            o.await(o.admin.topics().delete("gone"));
                            Reader member = o.member(terms -> terms.topics("gone"));
                            member.seekToKept(0);
                            o.run(1);
                            o.await(member.commitAsync());
                            o.await(member.closeAsync());
                        },
                        o -> o.await(o.groups.resetAsync(GROUP, 10))),
                new Case(
                        "a first delivery, then a reset to the start",
                        List.of(NoteDelivery.class),
                        o -> readWithoutCommit(o, terms -> terms),
                        o -> o.await(o.groups.resetToStartAsync(GROUP))),
                new Case(
                        "a member's finish, then its leave and another member",
                        List.of(FinishMember.class),
                        o -> {
                            Reader member = o.member(terms -> terms.fromEnd().untilEnd());
                            assertThat(member.isFinished()).isTrue();
                            o.run(1);
                            o.await(member.closeAsync());
                        },
                        o -> o.member(terms -> terms)),
                new Case(
                        "two resets",
                        List.of(ResetGroup.class),
                        o -> o.await(o.groups.resetAsync(GROUP, 90)),
                        o -> o.await(o.groups.resetAsync(GROUP, 10))),
                new Case(
                        "a deletion, then a new group",
                        List.of(DeleteGroup.class),
                        o -> {
                            o.await(o.groups.resetAsync(GROUP, 90));
                            o.await(o.groups.deleteAsync(GROUP));
                        },
                        o -> o.await(o.groups.resetAsync(GROUP, 10))),
                new Case(
                        "two commits under one fence",
                        List.of(CommitOffsets.class),
                        o -> commit(o, 5, "orders", 1),
                        o -> commit(o, 5, "orders", 2)),
                new Case(
                        "a commit to a group that is forgotten",
                        List.of(CommitOffsets.class),
                        o -> commit(o, 5, "orders", 1),
                        o -> commit(o, 5, GroupMessages.FORGET, 0)),
                new Case(
                        "a commit to a group that is forgotten, and begun again",
                        List.of(CommitOffsets.class),
                        o -> commit(o, 5, "orders", 1),
                        o -> {
                            commit(o, 5, GroupMessages.FORGET, 0);
                            commit(o, 6, "orders", 2);
                        }));
    }

    private static List<Case> deliveriesCases() {
        return List.of(
                new Case(
                        "a skip, then a reset",
                        List.of(SkipMessage.class),
                        o -> {
                            o.await(o.groups.resetAsync(GROUP, 0));
                            o.await(o.groups.skipAsync(GROUP, 50));
                        },
                        o -> o.await(o.groups.resetAsync(GROUP, 10))),
                new Case(
                        "a count of deliveries, then a reset",
                        List.of(CountHandout.class),
                        o -> readWithoutCommit(o, ReaderBuilder::countDeliveries),
                        o -> o.await(o.groups.resetAsync(GROUP, 0))));
    }

    private static List<Case> publishersCases() {
        return List.of(
                new Case(
                        "an open for a user, then the name's deletion",
                        List.of(OpenForUser.class),
                        o -> {
                            Conflict first = (Conflict) o.ask(new OpenForUser(7, new OpenPublisher(NAME, 2, 0, true)));
                            o.ask(new OpenForUser(7, new OpenPublisher(NAME, 2, first.current(), true)));
                        },
                        LateCopiesTest::deleteName),
                new Case(
                        "an open that accepts repeats, then the name's deletion",
                        List.of(OpenWithRepeats.class),
                        o -> {
                            Conflict first = (Conflict) o.ask(new OpenWithRepeats(new OpenPublisher(NAME, 2, 0, true)));
                            o.ask(new OpenWithRepeats(new OpenPublisher(NAME, 2, first.current(), true)));
                        },
                        LateCopiesTest::deleteName),
                new Case(
                        "an open, then the name's deletion",
                        List.of(OpenPublisher.class),
                        o -> o.await(openNamed(o).closeAsync()),
                        LateCopiesTest::deleteName),
                new Case(
                        "a name's whole life, then its next",
                        List.of(ClosePublisher.class, NameNote.class, DeleteName.class),
                        o -> {
                            Publisher named = openNamed(o);
                            o.await(named.keepNoteAsync(new byte[] {1}));
                            o.await(named.closeAsync());
                            deleteName(o);
                        },
                        LateCopiesTest::openNamed));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void lateCopiesChangeNothing(Case late) {
        Operator operator = new Operator();
        Tape tape = new Tape(operator.cluster, () -> late.call.accept(operator));
        assertThat(late.requests).allMatch(type -> type == JoinGroup.class || tape.has(type), "was sent");
        late.later.accept(operator);
        operator.run(10);
        List<Object> before = seen(operator);

        tape.replay(() -> assertThat(seen(operator)).isEqualTo(before));
    }

    @Test
    void everyKindOfRequestHasACase() {
        List<Class<?>> replayed =
                cases().flatMap(late -> late.requests.stream()).toList();

        assertThat(WireTypes.ALL.stream()
                        .filter(type -> Request.class.isAssignableFrom(type)
                                && type.getName().startsWith("io.weft.protocol"))
                        .filter(type -> !replayed.contains(type))
                        .map(Class::getSimpleName)
                        .filter(name -> !READS.contains(name) && !WITHOUT_A_CASE.contains(name)))
                .as("requests that need a guard and a case here, or a place in READS if they store nothing")
                .isEmpty();
    }

    private static List<Object> seen(Operator o) {
        Status.Report status = o.await(o.admin.status());
        List<Object> seen = new ArrayList<>(List.of(
                status.start(),
                status.end(),
                status.wantedShards(),
                status.wantedFaults(),
                status.nodes().stream()
                        .map(node -> node.id() + " " + node.draining())
                        .toList(),
                status.shards().stream().map(Status.Shard::node).toList(),
                o.await(o.admin.settings()),
                o.await(o.admin.quota("*")),
                o.await(o.weft.topicsAsync()),
                o.ask(new ListUsers(-1)),
                o.ask(new OpenPublisher(NAME, 1, -1, true)) instanceof Conflict conflict
                        ? Math.max(0, conflict.current())
                        : "opened",
                o.await(o.admin.topics().records(List.of("clicks"))).stream()
                        .map(Topic::version)
                        .toList()));
        o.await(o.admin.transactions().list()).forEach(open -> seen.add(open.id()));
        o.await(o.groups.listAsync()).forEach(group -> seen.add(o.await(o.groups.describeAsync(group))));
        return seen;
    }

    private static int firstShard(Operator o) {
        return o.await(o.admin.status()).shards().get(0).id();
    }

    private static void addUser(Operator o, String token) {
        User user = new User("shop", AccessMessages.hash(token), new Rights(List.of("*"), List.of(), List.of(), false));
        o.await(o.admin.change(new AddUser(user, o.ask(new ListUsers(-1)).revocations())));
    }

    private static void revokeUser(Operator o) {
        o.await(o.admin.change(new RevokeUser("shop")));
    }

    private static void createKafkaTopic(Operator o, int partitions) {
        o.await(o.admin.topics().create("clicks", partitions, Map.of()));
    }

    private static void readWithoutCommit(Operator o, UnaryOperator<ReaderBuilder> settings) {
        Reader member = o.member(terms -> settings.apply(terms.topics("orders")));
        o.cluster.world().runUntil("it has a message", Duration.ofSeconds(10), () -> {
            member.poll(Duration.ZERO);
            return member.position() > 0;
        });
        o.await(member.closeAsync());
    }

    private static void shareAndLeave(Operator o) {
        List<Reader> members = Stream.generate(
                        () -> o.member(terms -> terms.fromStart().sharedByKey()))
                .limit(2)
                .toList();
        o.cluster.world().runUntil("both have slots", Duration.ofSeconds(10), () -> {
            members.forEach(member -> member.poll(Duration.ZERO));
            return members.stream().allMatch(member -> !member.slots().isEmpty() && member.position() == 100);
        });
        members.forEach(member -> o.await(member.commitAsync()));
        members.forEach(member -> o.await(member.closeAsync()));
        o.await(o.groups.resetAsync(GROUP, 0));
    }

    private static void commit(Operator o, long fence, String name, long offset) {
        o.await(o.groups.commitOffsetsAsync(GROUP, fence, Map.of(name, new Offset(offset, ""))));
    }

    private static Publisher openNamed(Operator o) {
        return o.await(o.weft.publisher().name(NAME).openAsync());
    }

    private static void deleteName(Operator o) {
        assertThat(o.ask(new DeleteName(NAME, o.ask(new DeleteName(NAME, 0)).identity()))
                        .identity())
                .isZero();
    }
}
