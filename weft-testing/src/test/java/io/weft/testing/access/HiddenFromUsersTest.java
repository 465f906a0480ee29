package io.weft.testing.access;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.weft.client.GroupInfo;
import io.weft.client.KafkaGroups;
import io.weft.client.Lag;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.core.store.StoredCopies;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.FetchMessages;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.wire.Failure;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.read.Limited;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** What a user must not learn by way of raw segments, or of a group's lag. */
class HiddenFromUsersTest {
    private static final int MESSAGES = 40;
    private static final String NAME = "a-name-that-is-long-enough-for-a-stored-slice";

    private final SimCluster cluster =
            new SimCluster(1, 1).set("shard.inline.bytes", "64").start();
    private final Weft admin = cluster.client("admin");

    /** Has one right, for everything. */
    private record Only(Right held) implements Principal {
        @Override
        public long id() {
            return 2;
        }

        @Override
        public boolean may(Right right, String name) {
            return right == held;
        }

        @Override
        public boolean mayAll(Right right) {
            return right == held;
        }
    }

    HiddenFromUsersTest() {
        Publisher publisher = cluster.await(admin.publisher().name(NAME).openAsync());
        for (int i = 0; i < MESSAGES; i++) {
            cluster.await(publisher.publish("salaries", "a message".getBytes(StandardCharsets.UTF_8)));
        }
        cluster.world().run(ofSeconds(2));
    }

    private Weft as(String machine, Principal principal) {
        cluster.clientMachine(machine).actAs(principal);
        return cluster.client(machine);
    }

    private record Place(SimMachine node, long segment, int offset, int length) {}

    /** Some place in a segment that holds this text. */
    private Place find(String text) throws IOException {
        return find(text, place -> true);
    }

    private Place find(String text, Predicate<Place> suits) throws IOException {
        for (SimMachine node : cluster.machines()) {
            for (Map.Entry<Long, ByteBuf> copy : StoredCopies.on(node.disk()).entrySet()) {
                int at = copy.getValue().toString(StandardCharsets.ISO_8859_1).indexOf(text);
                Place place = new Place(node, copy.getKey(), at, text.length());
                if (at >= 0 && suits.test(place)) {
                    return place;
                }
            }
        }
        throw new AssertionError("no segment holds " + text);
    }

    private String fetchAs(String machine, Principal principal, Place place) {
        CompletableFuture<String> fetched = new CompletableFuture<>();
        SimMachine client = cluster.clientMachine(machine);
        client.actAs(principal);
        Loop loop = client.newLoop();
        Routes routes = new Routes()
                .onFrame(
                        FrameType.BYTES,
                        (from, body) ->
                                fetched.complete(body.skipBytes(Integer.BYTES).toString(StandardCharsets.ISO_8859_1)));
        loop.execute(() -> {
            Connection replica = Session.connect(loop, new Endpoint(place.node.address(), Service.FETCH), routes)
                    .connection();
            replica.send(replica.frame(FrameType.FETCH, FetchMessages.FETCH_BYTES)
                    .writeInt(1)
                    .writeLong(place.segment)
                    .writeInt(place.offset)
                    .writeInt(place.length));
        });
        return cluster.await(fetched);
    }

    private void restartAll() {
        cluster.machines().forEach(SimMachine::kill);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(2));
    }

    @Test
    void theRightToReadEveryTopicGivesMessagesAndNothingElse() throws IOException {
        restartAll();
        Principal reader = new Only(Principal.Right.READ);
        // A copy that has just been discarded has its header still, and serves nobody.
        Place ofName =
                find(NAME, place -> fetchAs("node", Principal.TRUSTED, place).equals(NAME));

        assertThat(fetchAs("reader", reader, ofName)).isEmpty();
        assertThat(fetchAs("reader", reader, find("a message"))).isEqualTo("a message");
    }

    @Test
    void andThoseFromCopiesThatRepairHasMade() {
        for (int node : cluster.ids()) {
            cluster.machine(node).kill();
            cluster.machine(node).disk().wipe();
            cluster.start(node);
            cluster.world().run(ofSeconds(5));
            cluster.awaitHealthy();
        }
        Reader reader = cluster.await(as("reader", new Only(Principal.Right.READ))
                .reader()
                .fromStart()
                .openAsync());
        List<Message> read = new ArrayList<>();
        cluster.world().run(ofSeconds(2));
        read.addAll(reader.poll(Duration.ZERO));

        assertThat(read).hasSize(MESSAGES);
    }

    @Test
    void noSegmentOfAnyNodeGivesItAGroupANameOrANote() throws IOException {
        List<String> secrets = List.of("private-group", "private-offset-note", "private-name", "private-name-note");
        Publisher publisher =
                cluster.await(admin.publisher().name("private-name").openAsync());
        cluster.await(publisher.keepNoteAsync("private-name-note".getBytes(StandardCharsets.UTF_8)));
        cluster.await(admin.groups()
                .commitOffsetsAsync("private-group", 1, Map.of("x", new GroupInfo.Offset(7, "private-offset-note"))));

        // The segments are open at first, then closed, and then known only from the disks.
        for (Runnable change : List.<Runnable>of(
                () -> cluster.world().run(ofSeconds(2)), () -> cluster.world().run(ofSeconds(30)), this::restartAll)) {
            change.run();
            String toReader = fetchAllAs("reader", new Only(Principal.Right.READ));

            assertThat(fetchAllAs("node", Principal.TRUSTED)).contains(secrets);
            assertThat(toReader).contains("a message").doesNotContain(secrets).doesNotContain(NAME);
        }
    }

    /** What all nodes send when they are asked for each record of each copy that they have. */
    private String fetchAllAs(String machine, Principal principal) throws IOException {
        StringBuilder all = new StringBuilder();
        for (SimMachine node : cluster.machines()) {
            for (Map.Entry<Long, ByteBuf> copy : StoredCopies.on(node.disk()).entrySet()) {
                ByteBuf bytes = copy.getValue();
                int length;
                for (int at = 0; at + Records.HEADER_BYTES <= bytes.writerIndex(); at += length) {
                    length = Records.claimedLength(bytes, at);
                    all.append(fetchAs(machine, principal, new Place(node, copy.getKey(), at, length)));
                }
            }
        }
        return all.toString();
    }

    @Test
    void aUserWithoutItIsNotToldWhereASegmentIs() throws IOException {
        long segment = find("a message").segment;
        SimMachine client = cluster.clientMachine("guest");
        client.actAs(new Limited("public", "guest"));
        Loop loop = client.newLoop();
        CompletableFuture<Object> answer = new CompletableFuture<>();
        loop.execute(() -> Session.connect(
                        loop, new Endpoint(cluster.machine(1).address(), Service.INDEX), new Routes())
                .call(new Locate(segment, true), ofSeconds(5).toNanos(), answer::complete, answer::complete));

        assertThat(cluster.await(answer))
                .isInstanceOfSatisfying(
                        Failure.class, why -> assertThat(why.code()).isEqualTo(Failure.Code.DENIED));
    }

    @Test
    void aGroupIsNotJoinedForATopicThatMayNotBeRead() {
        Weft guest = as("guest", new Limited("public", "guest"));

        assertThatThrownBy(() -> cluster.await(
                        guest.reader().group("guest").topics("salaries").openAsync()))
                .hasMessageContaining("salaries");
        assertThat(cluster.await(admin.groups().listAsync())).doesNotContain("guest");
    }

    @Test
    void aReaderIsToldOfTrimsOnlyInTopicsThatItMayRead() {
        cluster.await(admin.admin().trim(MESSAGES));
        Weft guest = as("guest", new Limited("public", "guest"));
        Weft payroll = as("payroll", new Limited("salaries", "payroll"));

        assertThat(cluster.await(guest.reader().from(0).openAsync()).position()).isEqualTo(MESSAGES);
        assertThatThrownBy(() -> cluster.await(payroll.reader().from(0).openAsync()))
                .hasCauseInstanceOf(TrimmedException.class);
        for (String topic : List.of("salaries", "unused")) {
            assertThatThrownBy(() ->
                            cluster.await(guest.reader().topics(topic).from(0).openAsync()))
                    .hasCauseInstanceOf(TrimmedException.class);
        }
    }

    private Map<String, Lag> lagSeenBy(Weft weft) {
        GroupInfo group = cluster.await(weft.groups().describeAsync("guest"));
        return cluster.await(weft.groups().lagsAsync(List.of(group), true));
    }

    @Test
    void whoeverCanMoveAGroupSeesItsLagOnlyInTopicsThatItMaySee() {
        Reader member = cluster.await(
                admin.reader().group("guest").topics("salaries").fromStart().openAsync());
        cluster.await(member.closeAsync());

        assertThat(lagSeenBy(as("guest", new Limited("public", "guest")))).isEmpty();
        assertThat(lagSeenBy(as("payroll", new Limited("salaries", "guest")))
                        .get("guest")
                        .messages())
                .isEqualTo(MESSAGES);
        assertThat(lagSeenBy(as("monitor", new Only(Principal.Right.WATCH)))
                        .get("guest")
                        .messages())
                .isEqualTo(MESSAGES);
    }

    @Test
    void norInThoseThatItNamesAsKafkasPartitions() {
        GroupInfo.Offset zero = new GroupInfo.Offset(0, "");
        cluster.await(admin.groups()
                .commitOffsetsAsync(KafkaGroups.PARTITION_COUNTS, 0, Map.of("salaries", new GroupInfo.Offset(1, ""))));
        Weft guest = as("guest", new Limited("public", "guest"));
        cluster.await(
                guest.groups().commitOffsetsAsync("guest", 1, Map.of(KafkaGroups.IDLE, zero, "salaries/0", zero)));

        assertThat(lagSeenBy(admin).get("guest").messages()).isEqualTo(MESSAGES);
        assertThat(lagSeenBy(guest)).isEmpty();
    }

    @Test
    void aGroupsDescriptionNamesNoTopicThatItsUserMayNotSee() {
        Reader member = cluster.await(
                admin.reader().group("guest").topics("public", "salaries").openAsync());
        cluster.await(member.closeAsync());
        Weft guest = as("guest", new Limited("public", "guest"));

        assertThat(cluster.await(guest.groups().describeAsync("guest")).topics())
                .containsExactly(GroupMessages.HIDDEN_TOPICS, "public");
        assertThatThrownBy(() -> cluster.await(guest.groups().resetToStartAsync("guest")))
                .hasMessageContaining("right to read all topics")
                .hasMessageNotContaining("salaries");
    }

    @Test
    void norDoesTheRefusalOfAJoinOnOtherTerms() {
        cluster.await(admin.reader().group("guest").topics("public", "salaries").openAsync());
        Weft guest = as("guest", new Limited("public", "guest"));

        assertThatThrownBy(() -> cluster.await(
                        guest.reader().group("guest").topics("public").openAsync()))
                .hasMessageContaining("same terms")
                .hasMessageNotContaining("salaries");
    }

    /** A client of 0.4 asks where the described topics begin, and waits for ever if a name is not valid. */
    @Test
    void whatStandsForHiddenTopicsIsAValidNameThatNoPrefixCanRead() {
        assertThat(Topics.isValid(GroupMessages.HIDDEN_TOPICS)).isTrue();
        Filter described = new Filter(List.of(GroupMessages.HIDDEN_TOPICS), Slots.ALL);

        assertThat(described.denialFor(new Limited(GroupMessages.HIDDEN_TOPICS, "guest")))
                .extracting(Failure::code)
                .isEqualTo(Failure.Code.DENIED);
    }
}
