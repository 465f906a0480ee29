package io.weft.cli.ordering;

/**
 * What one synthetic broker sends.
 *
 * @param shard the id of the shard that all its publishers belong to
 * @param ratePerS descriptors a second, open loop, or 0 for as many as the window allows
 * @param window how many descriptors may wait for an answer
 * @param skewed whether publishers are picked by Zipf(1), or evenly, which is harder on the shard's caches
 * @param gapNs how long a batch that leaves a gap is kept back
 */
record Load(int shard, int publishers, long ratePerS, int window, boolean skewed, long gapNs) {}
