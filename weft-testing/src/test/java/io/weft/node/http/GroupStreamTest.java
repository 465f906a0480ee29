package io.weft.node.http;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weft.client.GroupInfo;
import io.weft.protocol.memory.MemoryUse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class GroupStreamTest extends HttpScene {
    private static final String JOIN = "/v1/messages?follow=true&group=g";
    private static final String SHARE = JOIN + "&shared=true";

    @Test
    void aStandbyGoesOnFromWhatWasCommittedAtAnyNode() {
        publish(0, 10);
        SimCall first = http.get(1, JOIN);
        List<JsonNode> got = hear(first, 1);
        assertThat(slots(got, "assigned")).hasSize(256);
        assertThat(values(got)).isEqualTo(numbers(0, 10));
        SimCall standby = http.get(2, JOIN);
        assertThat(hear(standby, 3)).isNotEmpty().allMatch(line -> line.has("heartbeat") && !line.has("position"));

        expect(200, commit(2, got.get(3)));
        expect(200, commit(3, got.get(6)));
        expect(200, commit(1, got.get(2)));
        first.close();
        assertThat(values(hear(standby, 1))).isEqualTo(numbers(6, 10));
        assertThat(expect(409, commit(2, got.get(10))).get("error").asText()).isEqualTo("fenced");
        assertThat(describe().position()).hasValue(6);
    }

    @Test
    void revokedSlotsMoveWithTheCommitAndNothingIsRepeated() {
        publish(0, 100);
        SimCall first = http.get(1, SHARE);
        hear(first, 1);
        SimCall second = http.get(2, SHARE);
        List<JsonNode> notices = hear(first, 1);
        Set<Integer> revoked = slots(notices, "revoked");
        assertThat(revoked).hasSize(128);
        publish(100, 200);
        assertThat(values(hear(first, 1))).isEmpty();
        assertThat(slots(drain(second), "assigned")).isEmpty();

        expect(200, commit(3, notice(notices, "revoked")));
        List<JsonNode> kept = hear(first, 1);
        List<JsonNode> moved = drain(second);
        assertThat(slots(moved, "assigned")).isEqualTo(revoked);
        assertThat(moved)
                .allMatch(line ->
                        !line.has("slot") || revoked.contains(line.get("slot").asInt()));
        assertThat(values(kept)).isNotEmpty();
        assertThat(concat(values(kept), values(moved))).containsExactlyInAnyOrderElementsOf(numbers(100, 200));
        assertThat(kept).noneMatch(line -> line.has("notice"));
        expect(200, commit(3, notice(notices, "revoked")));
    }

    @Test
    void slotsWithNothingUncommittedMoveAtOnce() {
        SimCall first = http.get(1, SHARE);
        hear(first, 1);
        List<JsonNode> second = hear(http.get(2, SHARE), 1);
        assertThat(slots(second, "assigned")).hasSize(128).isEqualTo(slots(drain(first), "revoked"));
    }

    @Test
    void aMemberThatDoesNotCommitLosesTheRevokedSlotsAndIsFenced() {
        publish(0, 100);
        SimCall first = http.get(1, SHARE + "&session_timeout_ms=2000");
        JsonNode last = hear(first, 1).get(100);
        List<JsonNode> moved = hear(http.get(2, SHARE), 4);
        List<JsonNode> notices = drain(first);
        assertThat(slots(notices, "lost")).hasSize(128).isEqualTo(slots(moved, "assigned"));
        assertThat(values(moved)).isNotEmpty();

        expect(409, commit(3, last));
        assertThat(describe().members()).allMatch(member -> member.position().getAsLong() == 0);
        expect(200, commit(3, notice(notices, "lost")));
        assertThat(describe().members())
                .extracting(member -> member.position().getAsLong())
                .containsExactly(100L, 0L);
    }

    @Test
    void aRevocationThatIsCalledOffAssignsTheSlotsAgain() {
        publish(0, 10);
        SimCall first = http.get(1, SHARE);
        hear(first, 1);
        SimCall second = http.get(2, SHARE);
        Set<Integer> revoked = slots(hear(first, 1), "revoked");
        second.close();
        publish(10, 50);
        List<JsonNode> got = hear(first, 1);
        assertThat(slots(got, "assigned")).hasSize(128).isEqualTo(revoked);
        assertThat(values(got)).isEqualTo(numbers(10, 50));
    }

    @Test
    void noMoreIsDeliveredThanTheMemberHasRoomFor() {
        publish(0, 10);
        SimCall member = http.get(1, JOIN + "&max_uncommitted=3");
        List<JsonNode> got = hear(member, 3);
        assertThat(values(got)).isEqualTo(numbers(0, 3));
        expect(200, commit(1, got.get(2)));
        got = hear(member, 3);
        assertThat(values(got)).isEqualTo(numbers(3, 5));
        assertThat(got.get(got.size() - 1).has("heartbeat")).isTrue();
        expect(200, commit(1, got.get(got.size() - 1)));
        assertThat(describe().position()).hasValue(5);
    }

    @Test
    void aPacedMemberIsSentASecondOfWorkSoItsKeysMoveInTime() {
        publish(0, 3000);
        SimCall member = http.get(1, SHARE + "&paced=true");
        Deque<JsonNode> waiting = new ArrayDeque<>();

        work(member, waiting, 100, 100);
        assertThat(values(List.copyOf(waiting))).hasSizeBetween(5, 12);
        work(member, waiting, 1200, 2);
        assertThat(values(List.copyOf(waiting))).hasSizeBetween(250, 520);
        work(member, waiting, 600, 100);
        SimCall other = http.get(2, SHARE);
        work(member, waiting, 20, 100);

        assertThat(slots(drain(other), "assigned")).hasSize(128);
    }

    @Test
    void aPacedMemberGetsMoreByAskingUpToItsLimit() {
        publish(0, 20);
        SimCall member = http.get(1, JOIN + "&paced=true&max_uncommitted=6");
        JsonNode assigned = notice(hear(member, 1), "assigned");
        String asking = "{\"more\":true,\"receipt\":" + assigned.get("receipt") + "}";
        for (int more : new int[] {1, 2, 2, 0}) {
            expect(200, http.post(2, "/v1/groups/g/commit", asking));
            assertThat(values(hear(member, 1))).hasSize(more);
        }
    }

    @Test
    void aHungMemberIsTimedFromItsOldestUncommittedDeliveryAndStaysOutUntilItCommits() {
        SimCall hung = http.get(1, SHARE + "&name=caf%C3%A9&poll_timeout_ms=10000");
        hear(hung, 1);
        SimCall other = http.get(2, SHARE);
        hear(other, 30);
        assertThat(describe().members())
                .extracting(member -> member.activity().orElseThrow().name())
                .containsExactly("café", "http");

        publish(0, 50);
        assertThat(slots(hear(hung, 8), "lost")).isEmpty();
        publish(50, 100);
        List<JsonNode> got = hear(other, 10);
        assertThat(values(got)).containsExactlyInAnyOrderElementsOf(numbers(0, 100));
        expect(200, commit(1, got.get(got.size() - 1)));
        JsonNode lost = notice(hear(hung, 30), "lost");
        assertThat(describe().members()).hasSize(1);

        expect(200, commit(3, lost));
        assertThat(slots(hear(hung, 2), "assigned")).hasSize(128);
    }

    @Test
    void anEvictedMemberStaysOutWhileItsWorkIsUncommitted() {
        publish(0, 1);
        SimCall stuck = http.get(1, JOIN);
        JsonNode message = hear(stuck, 1).get(1);
        cluster.await(weft.groups().evictAsync("g", describe().members().get(0).id()));
        assertThat(slots(hear(stuck, 5), "lost")).hasSize(256);
        assertThat(describe().members()).isEmpty();
        expect(409, commit(2, message));
        assertThat(values(hear(stuck, 2))).containsExactly("0");
    }

    @Test
    void onlyAPoisonMessagesCountGoesOnRising() {
        publish(0, 10);
        List<String> setAside = new ArrayList<>();
        List<String> done = new ArrayList<>();
        int crashes = 0;
        SimCall member = http.get(1, JOIN + "&count_deliveries=true");
        for (int round = 0; round < 30; round++) {
            for (JsonNode line : hear(member, 1)) {
                String value = line.path("value").asText();
                if (line.path("earlier_deliveries").asInt() >= 3) {
                    setAside.add(value);
                } else if (value.equals("4")) {
                    crashes++;
                    member.close();
                    member = http.get(1 + round % 3, JOIN + "&count_deliveries=true");
                    break;
                } else if (line.has("position")) {
                    done.add(value);
                } else if (line.has("notice")) {
                    expect(200, commit(2, line));
                }
            }
        }
        assertThat(crashes).isEqualTo(3);
        assertThat(setAside).containsExactly("4");
        assertThat(done).containsAll(numbers(0, 4)).containsAll(numbers(5, 10));
        assertThat(describe().position()).hasValue(10);
    }

    @Test
    void nothingIsCountedWhileItsClientWorksAndOthersComeAndGo() {
        publish(0, 2);
        SimCall member = http.get(1, JOIN + "&count_deliveries=true&max_uncommitted=1");
        JsonNode paused = notice(hear(member, 1), "paused");
        for (int round = 0; round < 4; round++) {
            SimCall standby = http.get(2, JOIN);
            hear(standby, 1);
            standby.close();
            hear(member, 1);
        }

        expect(200, commit(2, paused));
        assertThat(hear(member, 1))
                .filteredOn(line -> line.has("position"))
                .extracting(line -> line.get("earlier_deliveries").asInt())
                .containsExactly(0);
    }

    @Test
    void aNodeThatStopsHandsItsMembersKeysOnAtOnce() {
        SimCall first = http.get(1, JOIN);
        hear(first, 1);
        SimCall standby = http.get(2, JOIN);
        hear(standby, 1);
        cluster.await(http.stop(1));
        expect(503, http.get(1, JOIN));
        cluster.stop(1);
        assertThat(slots(hear(standby, 2), "assigned")).hasSize(256);
        assertThat(drain(first)).last().matches(line -> line.has("error"));
    }

    @Test
    void membersThatWaitToCommitLeaveTheMemoryForReadsToOthers() {
        cluster.stop(1);
        cluster.machine(1).limitMemory(MemoryUse.HTTP_READS, 1 << 20);
        cluster.start(1);
        cluster.awaitHealthy();
        String line = "{\"value\":\"" + "x".repeat(20_000) + "\"}\n";
        for (int batch = 0; batch < 10; batch++) {
            expect(200, http.post(3, "/v1/messages?topic=t", line.repeat(20)));
        }
        for (int group = 0; group < 8; group++) {
            assertThat(values(hear(http.get(1, JOIN + group + "&max_uncommitted=1"), 2)))
                    .hasSize(1);
        }
        assertThat(values(hear(http.get(1, "/v1/messages"), 5))).hasSize(200);
    }

    @Test
    void aCommitForAMemberOfADeadNodeIsRefusedOnceTheGroupHasDroppedIt() {
        publish(0, 1);
        JsonNode message = hear(http.get(1, JOIN), 1).get(1);
        cluster.machine(1).kill();
        expect(504, commit(2, message));
        cluster.world().run(ofSeconds(10));
        expect(409, commit(2, message));
        cluster.start(1);
        cluster.awaitHealthy();
        expect(409, commit(1, message));
        assertThat(values(hear(http.get(1, JOIN), 1))).containsExactly("0");
    }

    @Test
    void aGroupPassesDeletedMessagesOnlyWithConsent() {
        SimCall member = http.get(1, JOIN);
        hear(member, 1);
        member.close();
        publish(0, 10);
        cluster.world().run(ofSeconds(3));
        cluster.await(weft.admin().trim(10));
        publish(10, 12);

        List<JsonNode> refused = drain(finish(http.get(2, JOIN)));
        assertThat(refused).noneMatch(line -> line.has("position"));
        assertThat(notice(refused, "trimmed").get("from").asLong()).isZero();
        assertThat(refused.get(refused.size() - 1).get("error").asText()).isEqualTo("trimmed");

        List<JsonNode> got = hear(http.get(2, JOIN + "&accept_loss=true"), 2);
        assertThat(values(got)).isEqualTo(numbers(10, 12));
        assertThat(describe().position()).hasValue(0);
        expect(200, commit(1, notice(got, "trimmed")));
        assertThat(describe().position()).hasValue(10);
    }

    @Test
    void noReceiptFromBeforeTheNoticeOfALossPassesIt() {
        String join = JOIN + "&topic=t&topic=gone&accept_loss=true";
        SimCall founder = http.get(1, join);
        hear(founder, 1);
        founder.close();
        publish(0, 2);
        expect(200, http.post(1, "/v1/messages?topic=gone", lines(2, 4)));
        publish(4, 5);
        cluster.await(weft.admin().topics().delete("gone"));

        SimCall member = http.get(1, join);
        List<JsonNode> before = hear(member, 5);
        assertThat(values(before)).isEqualTo(numbers(0, 2));
        notice(before, "paused");
        expect(200, commit(2, before.get(2)));
        List<JsonNode> after = hear(member, 1);
        before.forEach(line -> expect(200, commit(2, line)));
        assertThat(describe().position()).hasValue(2);
        assertThat(values(after)).containsExactly("4");
        expect(200, commit(2, notice(after, "trimmed")));
        assertThat(describe().position().getAsLong()).isGreaterThan(2);
    }

    @Test
    void aMemberHasItsUsersRights() {
        http.add(new User(7, "shop"));
        http.add(new User(8, "sho"));
        http.add(new User(9, "bank"));
        expect(200, http.post(1, "/v1/messages?topic=bank", lines(0, 1)));
        expect(200, http.post(1, "/v1/messages?topic=shop", lines(1, 2)));
        String join = "/v1/messages?follow=true&group=shop";
        expect(403, http.call(1, "bank", "GET", join, ""));
        expect(403, http.call(1, "shop", "GET", join + "&topic=bank", ""));
        List<JsonNode> got = hear(http.call(1, "shop", "GET", join, ""), 1);
        assertThat(values(got)).as("%s", got).containsExactly("1");
        // With other rights it would commit past messages that the first member may read.
        expect(400, http.call(2, "sho", "GET", join, ""));

        String body = "{\"receipt\":" + got.get(1).get("receipt") + "}";
        expect(403, http.call(2, "bank", "POST", "/v1/groups/shop/commit", body));
        expect(400, http.call(2, "bank", "POST", "/v1/groups/bank/commit", body));
        expect(400, http.call(2, "sho", "POST", "/v1/groups/shop/commit", body));
        expect(200, http.call(2, "shop", "POST", "/v1/groups/shop/commit", body));
    }

    @Test
    void aBadRequestIsToldWhyAndCommitsNothing() {
        publish(0, 1);
        String receipt = hear(http.get(1, JOIN), 1).get(1).get("receipt").asText();
        for (String target : List.of(
                "/v1/messages?group=g",
                "/v1/messages?shared=true",
                "/v1/messages?follow=true&group=",
                "/v1/messages?follow=true&group=%0A",
                JOIN + "&count=1",
                JOIN + "&key=k",
                JOIN + "&max_uncommitted=0",
                JOIN + "&session_timeout_ms=1",
                SHARE)) {
            expect(400, http.get(1, target));
        }
        for (String body : List.of("", "{", "[]", "{}", "{\"receipt\":7}", "{\"receipt\":\"" + receipt + "\"} 1")) {
            expect(400, http.post(2, "/v1/groups/g/commit", body));
        }
        for (String bad : List.of("", "-----", receipt + "-1", receipt + "z", receipt.replaceFirst("1-1$", "9-1"))) {
            expect(400, http.commit(2, "g", bad));
        }
        expect(413, http.commit(2, "g", receipt.repeat(100)));
        expect(404, http.post(2, "/v1/groups/g", ""));
        expect(405, http.get(2, "/v1/groups/g/commit"));
        assertThat(describe().position()).hasValue(0);
    }

    @Test
    void anIdleReadWithoutAGroupSendsSpacesOrLinesIfAsked() {
        publish(0, 2);
        SimCall plain = http.get(1, "/v1/messages?follow=true&topic=other");
        List<JsonNode> beats = hear(http.get(1, "/v1/messages?follow=true&topic=other&heartbeat=true"), 7);
        assertThat(beats).isNotEmpty().allMatch(line -> line.has("heartbeat") && !line.has("position"));
        assertThat(beats.get(beats.size() - 1).get("from").asText()).startsWith("2");
        assertThat(plain.rest()).isNotEmpty().isBlank();
        expect(200, http.post(1, "/v1/messages?topic=other", lines(7, 8)));
        assertThat(hear(plain, 1)).singleElement().matches(line -> line.has("position"));
    }

    /** Deals with so many lines, one after another, and commits each. */
    private void work(SimCall member, Deque<JsonNode> waiting, int lines, int eachMs) {
        for (int i = 0; i < lines; i++) {
            cluster.world().run(Duration.ofMillis(eachMs));
            waiting.addAll(drain(member));
            if (!waiting.isEmpty()) {
                commit(1, waiting.poll());
            }
        }
    }

    private void publish(int from, int to) {
        expect(200, http.post(3, "/v1/messages?topic=t", lines(from, to)));
    }

    private List<JsonNode> hear(SimCall stream, int seconds) {
        cluster.world().run(ofSeconds(seconds));
        return drain(stream);
    }

    private SimCall commit(int node, JsonNode line) {
        return http.commit(node, "g", line.get("receipt").asText());
    }

    private GroupInfo describe() {
        return cluster.await(weft.groups().describeAsync("g"));
    }

    private static JsonNode notice(List<JsonNode> lines, String kind) {
        return lines.stream()
                .filter(line -> line.path("notice").asText().equals(kind))
                .findFirst()
                .orElseThrow(() -> new AssertionError("no notice '" + kind + "' in " + lines));
    }

    private static Set<Integer> slots(List<JsonNode> lines, String kind) {
        Set<Integer> slots = new TreeSet<>();
        lines.stream()
                .filter(line -> line.path("notice").asText().equals(kind))
                .forEach(line -> line.get("slots").forEach(slot -> slots.add(slot.asInt())));
        return slots;
    }

    private static <T> List<T> concat(List<T> first, List<T> second) {
        List<T> both = new ArrayList<>(first);
        both.addAll(second);
        return both;
    }
}
