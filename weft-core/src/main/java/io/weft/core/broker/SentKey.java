package io.weft.core.broker;

import io.netty.buffer.ByteBuf;
import io.weft.core.shard.KeyHash;

/** The key of a conditional batch in a ring. Shards do not recognize a repeat of its descriptor, so its client must hear of one. */
final class SentKey {
    private final KeyHash hash;
    private long sends;

    SentKey(KeyHash hash) {
        this.hash = hash;
    }

    /** Ends the descriptor that has just been written. */
    void addTo(ByteBuf descriptors) {
        hash.write(descriptors);
        sends++;
    }

    /** A shard has sent one descriptor back that it had not taken, so that one leaves no doubt. */
    void onNotTaken() {
        sends--;
    }

    boolean wasSentAgain() {
        return sends > 1;
    }
}
