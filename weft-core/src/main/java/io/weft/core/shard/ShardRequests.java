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

    public record Open(long principal, OpenPublisher request) implements Request<OpenPublisher.Result> {}

    public record Close(long principal, ClosePublisher request) implements Request<Done> {}

    public record Note(long principal, NameNote request) implements Request<NameNote.Kept> {}

    public record Delete(long principal, boolean admin, DeleteName request) implements Request<DeleteName.Remaining> {}
}
