package io.weft.kafka.group;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A member of a Kafka group. */
final class ClassicMember {
    final String id;
    Terms terms;
    byte[] assignment = new byte[0];
    long heardNs;
    /** Whether its client has been told its id, and so could come back. */
    boolean introduced;
    /** Whether it came from a stored roster, which may be older than its instance's last start. */
    boolean resumed;
    /** Whether a request has named it. Until then its join may be one that its client had given up. */
    boolean hasUsedId;
    /** The user that it joined as, until its first assignment has been made. */
    @Nullable
    Long newcomerOf;

    /** See {@link HandOver}. */
    boolean waitsByItself;
    /** The id that its instance had here when it came, if any. */
    String predecessor = "";
    /** When the connection of its first join was made, or else when it was resumed, by {@link System#nanoTime}. */
    long sinceNs = System.nanoTime();

    @Nullable
    CompletableFuture<JoinGroupResponseData> joining;

    @Nullable
    CompletableFuture<SyncGroupResponseData> syncing;

    /** What it last joined with. The instance id is empty unless it is a static member. */
    record Terms(
            String instanceId, String clientId, String host, int sessionMs, int rebalanceMs, List<Protocol> protocols) {
        private static final int OBJECT_BYTES = 512;
        private static final int PROTOCOL_BYTES = 96;

        Terms withoutMetadata() {
            List<Protocol> names = protocols.stream()
                    .map(offered -> new Protocol(offered.name, new byte[0]))
                    .toList();
            return new Terms(instanceId, clientId, host, sessionMs, rebalanceMs, names);
        }

        /** About what a member with these terms takes on the heap. */
        long bytes() {
            long bytes = OBJECT_BYTES + instanceId.length() + clientId.length();
            for (Protocol offered : protocols) {
                bytes += PROTOCOL_BYTES + offered.name.length() + offered.metadata.length;
            }
            return bytes;
        }
    }

    record Protocol(String name, byte[] metadata) {}

    ClassicMember(String id, Terms terms, long nowNs) {
        this.id = id;
        this.terms = terms;
        this.heardNs = nowNs;
    }

    @Nullable
    String instanceId() {
        return terms.instanceId().isEmpty() ? null : terms.instanceId();
    }

    byte @Nullable [] metadata(String protocol) {
        return terms.protocols().stream()
                .filter(offered -> offered.name().equals(protocol))
                .map(Protocol::metadata)
                .findFirst()
                .orElse(null);
    }

    /** For a consumer. */
    Stream<String> subscribedTopics() {
        try {
            byte[] subscription = terms.protocols().get(0).metadata();
            return ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(subscription)).topics().stream();
        } catch (RuntimeException e) {
            throw Errors.NON_EMPTY_GROUP.exception();
        }
    }

    /** Whether it is surely a later run of its instance than the one with that id. {@code generation} is the resumed one. */
    boolean succeeds(String otherId, int generation) {
        return resumed ? MemberIds.isOlderThan(otherId, generation) : hasUsedId || predecessor.equals(otherId);
    }

    /** Whether its client waits for the answer to a join. One whose connection has closed does not. */
    boolean isJoining() {
        return joining != null && !joining.isDone();
    }

    boolean hasExpired(long nowNs) {
        if (isJoining() || (syncing != null && !syncing.isDone())) {
            heardNs = nowNs;
            return false;
        }
        return !introduced || nowNs - heardNs > TimeUnit.MILLISECONDS.toNanos(terms.sessionMs());
    }

    /** Answers whatever it waits for. */
    void refuse(Errors error) {
        if (joining != null) {
            joining.complete(
                    new JoinGroupResponseData().setErrorCode(error.code()).setMemberId(introduced ? id : ""));
            joining = null;
        }
        refuseSync(error);
    }

    void refuseSync(Errors error) {
        if (syncing != null) {
            syncing.complete(new SyncGroupResponseData().setErrorCode(error.code()));
            syncing = null;
        }
    }
}
