package io.weft.client;

/**
 * Counts over all publishers of a {@link Weft} since it was made.
 *
 * @param batches those that were sent at least once
 * @param heldBatches those that reached their shard ahead of an earlier one
 * @param resends how often a batch was sent again, or given up on after it had been sent
 * @param refusedHedges how often a batch stayed with a late broker, because too much had been sent again already
 * @param brokersLeft how often a healthy broker was found slow, stuck or down, by each of the client's threads
 */
public record PublishStats(long batches, long heldBatches, long resends, long refusedHedges, long brokersLeft) {}
