package io.weft.testing.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.Cluster;
import io.weft.core.host.Host;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.shard.Descriptors;
import io.weft.core.shard.ShardOutcomes;
import io.weft.core.view.GatheredShards;
import io.weft.core.view.ShardInfo;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A broker that sends exactly the descriptors that a test gives it, and keeps its side of the protocol: it stores a record
 * for each order, and sends a descriptor again after {@code NOT_NOW}, a closed connection or a new generation.
 */
final class ScriptedBroker {
    private static final long PAUSE_NS = 10_000_000;
    private static final long CALL_TIMEOUT_NS = 1_000_000_000;

    private final Cluster cluster;
    private final Loop loop;
    private final SegmentWriter writer;
    private final Sessions sessions;
    private final Map<Long, Sent> unanswered = new LinkedHashMap<>();
    private final Map<RecordRef, Sent> byRecord = new HashMap<>();
    private long nextToken;

    /** One descriptor, and what has become of it. */
    static final class Sent {
        final byte kind;
        final long publisher;
        final long sequence;
        final int messages;
        final List<Answer> answers = new ArrayList<>();
        long confirmed;
        long principal;
        /** Whether it is stored and sent again when the shard sends it back, as its publisher would. */
        boolean persistent;
        /** Whether it goes to the first owner alone, whose answer is taken whatever it is. */
        boolean once;

        RecordRef record;
        private Session session;
        private long generation;

        Sent(byte kind, long publisher, long sequence, int messages) {
            this.kind = kind;
            this.publisher = publisher;
            this.sequence = sequence;
            this.messages = messages;
        }

        Sent confirming(long mark) {
            confirmed = mark;
            return this;
        }

        Answer last() {
            return answers.isEmpty() ? null : answers.get(answers.size() - 1);
        }

        boolean isDone() {
            return last() != null && last().code != Outcomes.HELD;
        }

        @Override
        public String toString() {
            return "kind " + kind + " of " + publisher + " at " + sequence + "+" + messages + " " + answers;
        }
    }

    record Answer(byte code, long value) {}

    ScriptedBroker(Host host, Cluster cluster) {
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.writer = new SegmentWriter(host, cluster, SegmentInfo.Kind.BATCHES, 0, this::onStored);
        this.sessions = new Sessions(loop, new Routes().onFrame(FrameType.ANSWERS, this::onAnswers));
        loop.every(PAUSE_NS, this::resendOrphans);
    }

    /** The descriptor that a record was written for. */
    Sent senderOf(RecordRef record) {
        return byRecord.get(record);
    }

    Sent send(Sent sent) {
        loop.execute(() -> start(sent));
        return sent;
    }

    /** Has the root close a segment, as when one of its replicas has failed. */
    void abandon(long segment) {
        loop.execute(() -> writer.leave(segment));
    }

    /** Asks a bucket's owner until there is a reply or a lasting failure. */
    <R> void call(int bucket, Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
        loop.execute(() -> sessionTo(bucket).call(request, CALL_TIMEOUT_NS, onReply, failure -> {
            if (failure.isPassing()) {
                loop.schedule(PAUSE_NS, () -> call(bucket, request, onReply, onFailure));
            } else {
                onFailure.accept(failure);
            }
        }));
    }

    private void start(Sent sent) {
        long token = nextToken++;
        unanswered.put(token, sent);
        sent.session = null;
        if (sent.kind == Descriptors.ORDER) {
            sent.record = null;
            writer.append(new byte[8], token);
        } else {
            sent.record = new RecordRef(0, 0, 0);
            transmit(token, sent);
        }
    }

    private void onStored(long token, long segment, int offset, int length) {
        Sent sent = unanswered.get(token);
        sent.record = new RecordRef(segment, offset, length);
        byRecord.put(sent.record, sent);
        transmit(token, sent);
    }

    private void transmit(long token, Sent sent) {
        int bucket = Buckets.ofPublisher(sent.publisher);
        sent.session = sessionTo(bucket);
        sent.generation = cluster.view().shardOf(bucket).generation();
        ByteBuf frame = sent.session.connection().frame(FrameType.DESCRIPTORS, Descriptors.BYTES);
        Descriptors.write(
                frame,
                sent.kind,
                token,
                sent.publisher,
                sent.sequence,
                sent.messages,
                sent.confirmed,
                sent.principal,
                sent.record.segment(),
                sent.record.offset(),
                sent.record.length());
        sent.session.connection().send(frame);
    }

    private Session sessionTo(int bucket) {
        ShardInfo shard = cluster.view().shardOf(bucket);
        return sessions.to(GatheredShards.endpoint(
                cluster.view().members().get(shard.node()),
                shard.id(),
                GatheredShards.in(cluster.view()).includes(shard)));
    }

    private void resendOrphans() {
        unanswered.forEach((token, sent) -> {
            long generation =
                    cluster.view().shardOf(Buckets.ofPublisher(sent.publisher)).generation();
            if (sent.record != null
                    && !sent.once
                    && (sent.session == null || !sent.session.isOpen() || sent.generation != generation)) {
                transmit(token, sent);
            }
        });
    }

    private void onAnswers(Session from, ByteBuf frame) {
        for (int at = frame.readerIndex(); at < frame.writerIndex(); at += ShardOutcomes.BYTES) {
            long token = ShardOutcomes.token(frame, at);
            byte code = ShardOutcomes.code(frame, at);
            Sent sent = unanswered.get(token);
            if (sent == null) {
                continue;
            }
            assertThat(ShardOutcomes.publisher(frame, at)).isEqualTo(sent.publisher);
            assertThat(ShardOutcomes.sequence(frame, at)).isEqualTo(sent.sequence);
            if (code == ShardOutcomes.NOT_NOW && !sent.once) {
                sent.session = null;
            } else if (sent.persistent && (code == Outcomes.RESEND || code == Outcomes.RETRY)) {
                unanswered.remove(token);
                loop.schedule(PAUSE_NS, () -> start(sent));
            } else {
                sent.answers.add(new Answer(code, ShardOutcomes.value(frame, at)));
                if (code != Outcomes.HELD) {
                    unanswered.remove(token);
                }
            }
        }
    }
}
