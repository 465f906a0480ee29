package io.weft.core.shard;

import io.weft.protocol.publish.ClosePublisher;
import io.weft.protocol.publish.DeleteName;
import io.weft.protocol.publish.NameNote;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;

/**
 * A client's requests as a broker passes them to the owner of {@code request.bucket()}, with who sent them. Each fails
 * as unavailable if the node does not own the bucket or is not ready, and may then be repeated.
 */
public final class ShardRequests {
    private ShardRequests() {}

    /** A recovery asks a standby for a bucket that it has in memory. */
    record CopyBucket(int bucket) implements Request<BucketCopy> {}

    /** A checkpoint's payload, with every slice below an epoch. */
    record BucketCopy(long epoch, byte[] payload) {
        static final BucketCopy NONE = new BucketCopy(0, new byte[0]);
    }

    public record Open(long principal, OpenPublisher request) implements Request<OpenPublisher.Result> {}

    public record Close(long principal, ClosePublisher request) implements Request<Done> {}

    public record Note(long principal, NameNote request) implements Request<NameNote.Kept> {}

    public record Delete(long principal, boolean admin, DeleteName request) implements Request<DeleteName.Remaining> {}
}
