package io.weft.core.context;

import io.weft.protocol.publish.AskOutcome;
import io.weft.protocol.publish.ClosePublisher;
import io.weft.protocol.publish.DeleteName;
import io.weft.protocol.publish.NameNote;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * A client's requests as a broker passes them to the owner of {@code request.bucket()}, with who sent them. Each fails
 * as unavailable if the node does not own the bucket or is not ready, and may then be repeated.
 */
public final class ShardRequests {
    private ShardRequests() {}

    /** A recovery asks a standby for a bucket that it has in memory. */
    @Tag(0x237995DF)
    public record CopyBucket(int bucket) implements Request<BucketCopy> {}

    /** A checkpoint's payload, with every slice below an epoch. */
    public record BucketCopy(long epoch, byte[] payload) {
        public static final BucketCopy NONE = new BucketCopy(0, new byte[0]);
    }

    /** A recovery asks the owner's node for a bucket of a generation that runs there, or has just ended. From format 3 on. */
    @Tag(0x58E3B70D)
    public record CopyOwnedBucket(int bucket) implements Request<OwnedCopy> {}

    /**
     * An owner's state runs ahead of what has committed.
     *
     * @param committed none if a slice without a grant has changed the bucket
     * @param tenant then its tenant's state, or nothing. That has all confirmed changes, and some whose outcome is unknown
     */
    public record OwnedCopy(long generation, BucketCopy committed, byte[] tenant) {
        public static final OwnedCopy NONE = new OwnedCopy(0, BucketCopy.NONE, new byte[0]);
    }

    /** A trim asks which batches between two positions Kafka's producers may still send again. From format 4 on. */
    @Tag(0x4C91E27A)
    public record ListBatches(int firstBucket, int endBucket, long from, long to) implements Request<ListedBatches> {}

    /** Those of the buckets below {@code endBucket}, which may be fewer than were asked for. */
    public record ListedBatches(List<ProducerBatches> batches, int endBucket) {}

    @Sized
    public record ProducerBatches(String name, long[] positions) {}

    /** @param user in whose part of the limits a node opens a name, or 0. It and {@code admin} are set from format 5 on */
    @Tag(0x00259A6A)
    public record Open(
            long principal,
            OpenPublisher request,
            @Added long user,
            @Added boolean admin,
            @Added boolean acceptsRepeats)
            implements Request<OpenPublisher.Result> {
        public Open(long principal, OpenPublisher request) {
            this(principal, request, 0, false, false);
        }
    }

    @Tag(0x03E2EDD8)
    public record Close(long principal, ClosePublisher request) implements Request<Done> {}

    @Tag(0x00252412)
    public record Note(long principal, NameNote request) implements Request<NameNote.Kept> {}

    @Tag(0x2E6B90D3)
    public record NoteReach(long principal, long publisher) implements Request<NameNote.Reach> {}

    @Tag(0x63D91B74)
    public record OutcomeOf(long principal, AskOutcome request) implements Request<AskOutcome.SequenceUse> {}

    @Tag(0x79CB71CB)
    public record Delete(long principal, boolean admin, DeleteName request) implements Request<DeleteName.Remaining> {}
}
