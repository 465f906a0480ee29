package io.weft.core.broker;

import io.weft.core.shard.KeyHash;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Principal;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.KeyedBatches;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Checks for one lane what a shard takes on trust: that a conditional batch has one topic and one key, and goes to that key's bucket. */
final class KeyCheck {
    private final Admission admission;
    private final MessageDigest sha = Topics.newSha256();

    KeyCheck(Admission admission) {
        this.admission = admission;
    }

    /** Returns null if it has refused the batch. A conflict tells of the topic's messages, so the sender must have the right to read them. */
    @Nullable
    SentKey check(LaneClient client, BatchReader batch) {
        byte[] key = batch.compression() == Compression.NONE ? batch.body(0).key() : null;
        if (key == null || !isOnlyOf(key, batch)) {
            admission.refuse(client, batch, BrokerOutcomes.MALFORMED, 0);
            return null;
        } else if (!client.principal().may(Principal.Right.READ, batch.topicName(0))) {
            admission.refuse(client, batch, BrokerOutcomes.DENIED, 0);
            return null;
        }
        return new SentKey(KeyHash.of(sha, batch.topicName(0), ByteBuffer.wrap(key)));
    }

    /** A search for the key reads only its slot, so the routing numbers must be the key's too. */
    private static boolean isOnlyOf(byte[] key, BatchReader batch) {
        int routing = Routing.ofKey(key);
        boolean sound = batch.topicCount() == 1 && batch.publisher() == KeyedBatches.publisher(routing);
        for (int message = 0; sound && message < batch.messages(); message++) {
            sound = batch.routing(message) == routing
                    && !batch.isPinned(message)
                    && (message == 0 || Arrays.equals(key, batch.body(message).key()));
        }
        return sound;
    }
}
