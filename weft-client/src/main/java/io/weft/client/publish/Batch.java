package io.weft.client.publish;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.record.Crcs;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Failure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A finished batch, from when it leaves its outbox until its outcome has been delivered. */
final class Batch {
    /** What a batch is charged in the publisher's buffer, besides its bytes. */
    private static final int OBJECT_BYTES = 256;

    /** Summing so much again is quicker than joining two checksums. */
    private static final int SUMMED_LATE_BYTES = 4 << 10;

    enum State {
        /** It is to be sent, or sent again. */
        QUEUED,
        /** It awaits an answer on its link. */
        SENT,
        /** Its shard has it, and waits for an earlier one. */
        HELD,
        ORDERED,
        LOST
    }

    /** Its publisher, as a link sees it. */
    interface Owner {
        long id();

        long confirmed();

        /** Must take the batch off its link. */
        void onLinkDown(Batch batch);

        void wake();
    }

    /** The link that has it, as it sees that. */
    interface Carrier {
        BrokerHealth health();

        /** Whether its broker is still receiving what was sent. */
        boolean isUploading(long nowNs);

        boolean wasHeardSince(long sinceNs);

        /** A batch that was left there has been sent elsewhere. */
        void onReplaced();

        /** It no longer counts as on its way. */
        void discount(Batch batch);

        void remove(Batch batch);

        /** Has it again without an upload, if it was left there for a silence that has ended. */
        boolean takesBack(Owner owner, Batch batch, long nowNs);
    }

    final ByteBuf bytes;
    final int messages;

    final int bufferedBytes;
    /** When its delivery timeout began: no earlier than its last message came, and no later than it was first sent. */
    final long createdNs;

    final PublishReceipt receipt;
    private final int crcAfterHeader;

    State state = State.QUEUED;
    long sequence;
    /** Of all its bytes, once it is numbered. */
    int crc;

    long position;
    /** When it was last sent or asked about. */
    long actedNs;

    long firstSentNs;
    long sentNs;
    int sends;
    int asksSinceSend;
    int fullRefusals;
    int waitsForRoot;
    /** How many refusals may still come for a batch that this one was cut from, and whose number it has. */
    int doubtfulRefusals;
    /** How often it may still be said to overlap another, which would be the batch that it was cut from. */
    int doubtfulOverlaps;
    /** Why it is to be split, once its shard has said that it has no copy. */
    @Nullable
    BrokerRefusal splitFor;

    /** Whether it was cut from a batch. */
    boolean isPart;
    /** Whether that was refused for a topic. */
    boolean isCutForTopic;

    /** Whether its publisher had no backlog when it last tried to send it. */
    boolean isQuiet;

    boolean wasHeld;
    /** Why the publisher has given up on it, if it has. From then on that request is sent in its place. */
    @Nullable
    Failure givenUpFor;

    long givenUpNs;
    /** The broker that had it last, which a resend avoids. */
    @Nullable
    Carrier lastLink;

    /** The connection that went silent with it, and may still bring it to its broker. */
    @Nullable
    Uplink leftOn;

    // Set by the link that carries it, which keeps its batches in a list.
    @Nullable
    Carrier link;

    @Nullable
    Owner owner;

    @Nullable
    Batch previous;

    /** Before that, the next in its outbox. */
    @Nullable
    Batch next;

    int units;
    /** What its link had to carry when it was sent: itself, and the unanswered batches before it. */
    int uploadBytes;
    /** What it takes of its broker's {@link UploadWindow}, until it is known to have arrived. */
    int windowBytes;
    /** All that was in that window when it was sent. */
    long onTheWayBytes;

    Batch(BatchBuilder builder, Compression compression, long createdNs, PublishReceipt receipt) {
        this.bytes = builder.finish(compression);
        this.messages = builder.messages();
        // Here the bytes are still in the cache, and the loop has no time to spare when one publisher fills it.
        this.crcAfterHeader = bytes.readableBytes() > SUMMED_LATE_BYTES ? builder.crcAfterHeader() : 0;
        this.bufferedBytes = bytes.capacity() + OBJECT_BYTES;
        this.createdNs = createdNs;
        this.receipt = receipt;
    }

    /** Gives it its identity and number, which completes its checksum. */
    void stamp(long publisher, long newSequence, Records checksums) {
        sequence = newSequence;
        Batches.stamp(bytes, 0, publisher, sequence);
        if (bytes.readableBytes() <= SUMMED_LATE_BYTES) {
            crc = checksums.crc(bytes, 0, bytes.readableBytes());
            return;
        }
        int headerCrc = checksums.crc(bytes, 0, Batches.HEADER_BYTES);
        crc = Crcs.join(headerCrc, crcAfterHeader, bytes.readableBytes() - Batches.HEADER_BYTES);
    }

    void onSend(Carrier carrier, long nowNs) {
        state = State.SENT;
        firstSentNs = sends++ == 0 ? nowNs : firstSentNs;
        sentNs = nowNs;
        actedNs = nowNs;
        asksSinceSend = 0;
        if (leftOn != null && lastLink != null && givenUpFor == null) {
            lastLink.onReplaced();
        }
        lastLink = carrier;
        leftOn = null;
    }

    /** Frees its bytes and delivers its outcome, which is its position unless there is a failure. */
    void tell(@Nullable Failure failure, boolean lost) {
        bytes.release();
        try {
            if (failure == null) {
                receipt.onOrdered(position, messages);
            } else {
                receipt.onFailed(failure, lost, messages);
            }
        } catch (Throwable e) {
            // Whatever the application throws, the outcomes after this one are still owed.
            LoggerFactory.getLogger(Batch.class).error("A publisher's callback threw an exception", e);
        }
    }

    long touch() {
        return messages + sentNs + (next == null ? 0 : 1);
    }

    /** Reads its buffer, and the bytes too if they are few and have yet to be sent. */
    long touchBytes() {
        long sum = bytes.writerIndex() + (receipt instanceof OpenBatch ? 1L : 0L);
        if (sends == 0 && bytes.hasArray()) {
            byte[] array = bytes.array();
            sum += array[0] + array[array.length / 2] + array[array.length - 1];
        }
        return sum;
    }

    /** What sending it uploads. */
    int payloadBytes() {
        return givenUpFor == null ? bytes.readableBytes() : 0;
    }

    boolean isSettled() {
        return state == State.ORDERED || state == State.LOST;
    }

    /** Whether it was held when its link failed, so that no outcome comes unasked. */
    boolean isOrphan() {
        return state == State.HELD && link == null;
    }

    /** Takes it off its link, if it is on one. */
    void moveTo(State newState) {
        if (link != null) {
            link.remove(this);
        }
        state = newState;
    }

    /** Its shard holds it, for want of an earlier one. */
    void onHeld(boolean isOwnAnswer, Counts counts) {
        if (!wasHeld) {
            wasHeld = true;
            counts.onHeld();
        }
        if (isOwnAnswer) {
            state = State.HELD;
            Objects.requireNonNull(link).discount(this);
        } else if (isOrphan()) {
            asksSinceSend = 0;
        }
    }
}
