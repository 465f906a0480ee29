package io.weft.core.shard;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Tag;

/** A record in a slice, other than the outcome of a batch. */
sealed interface Change {
    int bucket();

    /** The identity that it names, or 0. */
    default long publisher() {
        return 0;
    }

    /** An identity begins. With a name that exists, it fences the one before it. */
    @Tag(0xFE26A165)
    record PublisherOpened(long publisher, long principal, boolean stopAtLoss, String name, long nonce, int term)
            implements Change {
        @Override
        public int bucket() {
            return Buckets.ofPublisher(publisher);
        }
    }

    /** From format 5 on, this follows the open of a publisher without a name. See {@link IdentityLeases}. */
    @Tag(0x5A3C91E7)
    record Leased(long publisher, long nonce, long expiryNs) implements Change {
        @Override
        public int bucket() {
            return Buckets.ofPublisher(publisher);
        }
    }

    /** A lowered setting is about to end an identity before the time that it was told. */
    @Tag(0x6D17B4C9)
    record ExpiredEarly(long publisher, long nextSequence) implements Change {
        @Override
        public int bucket() {
            return Buckets.ofPublisher(publisher);
        }
    }

    /** From format 5 on: an identity has been silent at this sequence for at least so long. See {@link IdleMarks}. */
    @Tag(0x4B7E2D93)
    record Idle(long publisher, long nextSequence, long idleNs) implements Change {
        @Override
        public int bucket() {
            return Buckets.ofPublisher(publisher);
        }
    }

    /** From format 5 on: a name that a node has just made counts as this user's. */
    @Tag(0x38F2A6D1)
    record Charged(long publisher, long user) implements Change {
        @Override
        public int bucket() {
            return Buckets.ofPublisher(publisher);
        }
    }

    /** An identity was closed, or has expired. */
    @Tag(0xFF62E23E)
    record PublisherEnded(long publisher, long confirmed) implements Change {
        @Override
        public int bucket() {
            return Buckets.ofPublisher(publisher);
        }
    }

    @Tag(0xCA1F12EE)
    record NameDeleted(String name) implements Change {
        @Override
        public int bucket() {
            return Buckets.ofName(name);
        }
    }

    /** The bucket keeps only so many outcomes of its temporary names' earlier identities. */
    @Tag(0x7B41D0E6)
    record OutcomesForgotten(int bucket, int kept) implements Change {}

    @Tag(0x2CE10E8A)
    record TenantChanged(int bucket, byte[] record) implements Change {}
}
