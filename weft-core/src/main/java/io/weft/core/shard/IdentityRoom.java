package io.weft.core.shard;

import io.weft.protocol.net.Reserve;
import io.weft.protocol.publish.OpenPublisher;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Counts one shard's publishers and names, and says who may have another. No user takes the {@link Reserve} of any limit. User 0
 * stands for nodes and admins, who may.
 */
final class IdentityRoom {
    /** With the slots of a bucket, this bounds the size of its checkpoint. */
    static final int MAX_NAMES_IN_BUCKET = 4096;

    private final ShardMemory memory;
    private final Publishers table;
    private final Long2IntOpenHashMap publishersByUser = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap namesByUser = new Long2IntOpenHashMap();
    private int publishers;
    private int names;
    private int kafkaNames;
    private int httpKeys;

    IdentityRoom(BucketRange buckets, ShardMemory memory) {
        this.memory = memory;
        this.table = buckets.publishers;
        for (int number = buckets.first(); number < buckets.end(); number++) {
            Bucket bucket = buckets.get(number);
            table.forEach(number, row -> count(bucket, table.id(row), 1));
        }
    }

    int publishers() {
        return publishers;
    }

    boolean hasKafkaNames() {
        return kafkaNames > 0;
    }

    /** Adds or takes off whoever is in an identity's slot, if anyone is. */
    void count(Bucket bucket, long identity, int sign) {
        int row = identity == 0 ? -1 : table.rowOf(identity);
        if (row < 0 || table.id(row) == 0) {
            return;
        }
        Bucket.Name name = bucket.name(row);
        long user = name == null ? table.principal(row) : bucket.userOf(name);
        publishers += sign;
        add(publishersByUser, user, sign);
        if (name != null) {
            names += sign;
            kafkaNames += OpenPublisher.isKafkaProducers(name.text()) ? sign : 0;
            httpKeys += name.text().startsWith(OpenPublisher.HTTP_KEY) ? sign : 0;
            add(namesByUser, user, sign);
        }
    }

    boolean hasRoomForPublisher(Bucket bucket, long user) {
        int limit = memory.maxPublishers();
        return table.size(bucket.number) < Publishers.MAX_SLOTS
                && Reserve.allows(publishersByUser.get(user), limit - publishers, limit);
    }

    /**
     * Kafka's producers take names unasked and leave them behind, so they must leave an eighth of the room to others. HTTP's keys
     * leave half, but may have a twentieth whatever others have taken.
     */
    boolean hasRoomForName(Bucket bucket, String name, long user) {
        int limit = memory.maxNames();
        int owned = namesByUser.get(user);
        if (bucket.names() >= MAX_NAMES_IN_BUCKET || !Reserve.allows(owned, limit - names, limit)) {
            return false;
        } else if (OpenPublisher.isKafkaProducers(name)) {
            long share = limit * 7L / 8;
            return bucket.kafkaNames() < MAX_NAMES_IN_BUCKET / 8 * 7
                    && Reserve.allows(owned, share - kafkaNames, share);
        } else if (name.startsWith(OpenPublisher.HTTP_KEY)) {
            int share = limit - limit / 2;
            return bucket.names() < MAX_NAMES_IN_BUCKET / 2
                    && Reserve.allows(owned, Math.max(share - names, limit / 20 - httpKeys), share);
        }
        return true;
    }

    /** Whether names are numerous enough that old ones should go. */
    boolean isWanted(Bucket bucket) {
        return names > memory.maxNames() / 10 || bucket.names() > MAX_NAMES_IN_BUCKET / 4;
    }

    /** The part of the shard's or the bucket's names that is in use, whichever is higher. With users, it leaves out the reserve. */
    double taken(Bucket bucket) {
        double open = namesByUser.isEmpty() ? 1 : Reserve.OPEN_PART;
        return Math.max(names / (open * memory.maxNames()), (double) bucket.names() / MAX_NAMES_IN_BUCKET);
    }

    private static void add(Long2IntOpenHashMap counts, long user, int change) {
        if (user != 0 && counts.addTo(user, change) == -change) {
            counts.remove(user);
        }
    }
}
