package io.weft.protocol.topicindex;

import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** Asks the {@code FRONT} service where the indexers are. */
@Tag(0x2C94F0A7)
public record AskIndexers() implements Request<AskIndexers.Owners> {
    /** The answer during an upgrade. Every message that was ordered before the question has its position as its offset, for good. */
    public static final Failure NOT_COUNTED = new Failure(
            Failure.Code.INVALID,
            "the messages from before the upgrade are not counted yet: upgrade every node, and see `weft status`");

    /** The indexer of the buckets from the end of the previous owner's. */
    public record Owner(int endBucket, String address) {}

    /** In order of their buckets. There are none while the cluster has no shards. */
    public record Owners(List<Owner> owners) {
        /** Empty if the bucket has no indexer. */
        public String addressOf(int bucket) {
            for (Owner owner : owners) {
                if (bucket < owner.endBucket) {
                    return owner.address;
                }
            }
            return "";
        }
    }

    @Override
    public int release() {
        return 4;
    }
}
