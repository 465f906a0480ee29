package io.weft.testing.product;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;

import com.fasterxml.jackson.databind.JsonNode;
import io.weft.client.Message;
import io.weft.client.Weft;
import io.weft.node.http.SimCall;
import io.weft.node.http.SimHttp;
import io.weft.testing.product.Account.Claim;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** A group's member over HTTP. It joins and commits at any node, accepts each loss that it is told of, and gets only the slots that it was told of. */
final class HttpFollower extends Follower {
    /** No answer, a success, or a refusal that faults can cause. */
    private static final Set<Integer> USUAL = Set.of(0, 200, 409, 503, 504);

    private final String group;
    private final boolean isShared;
    private final String target;
    private final Set<Integer> slots = new TreeSet<>();
    private Weft process;
    private SimCall stream;
    private SimCall commit;
    private String receipt;
    private boolean isCommitDue;
    private long reached;
    private long openingNs;

    HttpFollower(Stage stage, Account account, String group, boolean isShared, List<String> topics) {
        super(stage, account);
        this.group = group;
        this.isShared = isShared;
        this.target = "/v1/messages?follow=true&accept_loss=true&group=" + group + "&shared=" + isShared
                + stage.oneOf("", "&max_uncommitted=20", "&count_deliveries=true", "&paced=true")
                + topics.stream().map(topic -> "&topic=" + topic).collect(Collectors.joining());
    }

    @Override
    boolean noticeCrash() {
        if (stage.readers().equals(process)) {
            return false;
        }
        process = stage.readers();
        leave();
        return true;
    }

    @Override
    void step() {
        if (stream == null) {
            stream = stage.http.get(stage.pick(stage.cluster.ids()), target);
            openingNs = stage.world.nowNs();
            account.onResumed();
        } else if (stream.status() == 200 ? read() : stream.isOver()) {
            expectUsual(stream);
            close();
        } else if (!isHurried() && stage.random.nextInt(40) == 0) {
            close();
        } else {
            commitIfDue();
            rest(ofSeconds(stage.random.nextInt(100) == 0 ? 30 : 1));
        }
    }

    @Override
    void onFailure(Throwable cause) {
        throw new AssertionError(account + " has failed: " + cause, cause);
    }

    @Override
    boolean hasReached(long end) {
        return stream != null && slots.size() == (isShared ? 128 : 256) && reached >= end;
    }

    @Override
    void leave() {
        if (stream != null) {
            stream.close();
        }
        stream = null;
        receipt = null;
        slots.clear();
    }

    private void close() {
        leave();
        rest(ofSeconds(stage.random.nextInt(6) == 0 ? 60 : 3));
    }

    /** Returns whether the stream has ended. */
    private boolean read() {
        account.onBegun();
        for (int left = isHurried() ? 1000 : 1 + stage.random.nextInt(40); left > 0; left--) {
            JsonNode line = stream.poll();
            if (line == null) {
                return stream.isOver();
            } else if (line.has("error")) {
                if (!line.get("error").asText().equals("unavailable")) {
                    throw account.violation("has failed: %s", line);
                }
                return true;
            } else if (line.has("position")) {
                onMessage(line);
            } else if (line.has("notice")) {
                onNotice(line);
            }
            receipt = line.get("receipt").asText();
            reached = SimHttp.positionOf(receipt);
        }
        return false;
    }

    private void onMessage(JsonNode line) {
        if (!slots.contains(line.get("slot").asInt())) {
            throw account.violation("got %s, and has only the slots %s", line.get("position"), slots);
        }
        Message message = new Message(
                line.get("position").asLong(),
                line.get("topic").asText(),
                bytes(line, "key"),
                bytes(line, "value"),
                List.of(),
                0,
                0,
                0);
        account.checkNotSkipped(message.position(), openingNs);
        account.onMessage(message.position(), sent -> sent.matches(message));
        account.states.onMessage(message, isShared);
    }

    private void onNotice(JsonNode line) {
        isCommitDue = true;
        String kind = line.get("notice").asText();
        line.path("slots").forEach(slot -> {
            if (kind.equals("assigned")) {
                slots.add(slot.asInt());
            } else {
                slots.remove(slot.asInt());
            }
        });
        if (kind.equals("trimmed")) {
            long position = line.get("from").asLong();
            String text = line.get("message").asText();
            Claim claim = text.contains("tombstones") ? Claim.TOMBSTONES : Claim.LOSS;
            account.onTold(position, position < stage.mandate.uncountedTo ? Claim.NOTHING : claim, text);
        }
    }

    private void commitIfDue() {
        if (commit != null && commit.isOver()) {
            expectUsual(commit);
            commit = null;
        }
        if (commit == null && receipt != null && (isCommitDue || isHurried() || stage.random.nextInt(4) == 0)) {
            int node = stage.pick(stage.cluster.ids());
            commit = isHurried() && target.contains("&paced")
                    ? stage.http.commitForMore(node, group, receipt)
                    : stage.http.commit(node, group, receipt);
            isCommitDue = false;
            receipt = null;
        }
    }

    private void expectUsual(SimCall call) {
        if (!USUAL.contains(call.status())) {
            throw account.violation("got %d: %s", call.status(), call.answer());
        }
    }

    private static byte[] bytes(JsonNode line, String field) {
        if (line.has(field + "_base64")) {
            return Base64.getDecoder().decode(line.get(field + "_base64").asText());
        }
        return line.get(field).isNull() ? null : line.get(field).asText().getBytes(UTF_8);
    }

    @Override
    public String toString() {
        return super.toString() + (stream == null ? ", closed" : " at " + reached + " with " + slots.size() + " slots");
    }
}
