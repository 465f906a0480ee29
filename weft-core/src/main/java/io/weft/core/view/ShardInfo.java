package io.weft.core.view;

/**
 * Who orders a range of buckets. A connection for a shard asks for the shard's id as its lane.
 *
 * @param generation from one counter for the whole cluster. Any change of owner, incarnation or range takes a new one
 * @param firstEpoch the epoch in which this generation began. No earlier owner of these buckets has a slice after it
 * @param standby the node that should keep warm, or 0
 */
public record ShardInfo(
        int id,
        int firstBucket,
        int endBucket,
        long generation,
        long firstEpoch,
        int node,
        long incarnation,
        int standby) {
    public boolean owns(int bucket) {
        return bucket >= firstBucket && bucket < endBucket;
    }
}
