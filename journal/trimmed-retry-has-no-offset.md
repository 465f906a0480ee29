# A retry of a trimmed batch got the offset -1

Release 0.2 promised that a retry gets its first offset, and never -1. That was easy while an offset was a position. Now it is a count, which the index works out from digests,
and a trim deletes those. So a batch that was trimmed between its ordering and its answer was acknowledged with -1. It is stored once and in order. The audit met 82 such records, with a retention of seconds and a long outage.

The audit's rule was first changed to allow that. A second reader rejected the change, since the promise stands, and the rule is back.

| Option | What it costs |
| --- | --- |
| Let the retry time out | A definite success becomes an unknown outcome |
| Hold trims for unanswered batches | Nobody knows that a client has its answer, and a full disk cannot wait |
| Keep the offsets of each partition's last batches in the samples | A digest does not name its publisher. So busy producers would push a stalled one's batches out within milliseconds, or every sample would be large |
| Have the listener store the offset with the name | It may die between the order and the count, which is the very case |
| Note the counts of producers' kept outcomes before a trim, as is done for groups' commits | A question to each shard for each trim, a replay only where a producer has fallen silent, and at most 1 MiB in the root's snapshot. **Chosen** |

The options were judged on paper. With the default retention, names expire before their batches are trimmed, and nothing is noted.

A note can be missing: the root keeps 65,536, and at first a trim waited for a shard or an indexer for only 4 s. The batch then times out. So no path is left that acknowledges with -1.

**Tests.** `KafkaTrimsTest.aRetryOfATrimmedBatchGetsItsFirstOffset`. The model in `KafkaOffsetsTest` had excused -1 for trimmed batches, and no longer does.

**An independent test**, at 41ef3f09, sent 450 raw batches again after trims, kills, resharding and a cold start. On a compacted topic the retries were acknowledged with 0, since they were counted
in the archive, which no longer had them. Batches are now never sought there (`KafkaTrimsTest.soDoesOneThatCompactionHasRemoved`), and all 450 are right.

**The audit of e6d5ee68** then failed `f1-tls-heavy`: four partitions of two producers got no answer for the rest of the run. Each had stopped at a fault, and its batch was trimmed seconds later.
The likely cause is that the survey passed over any failure, and a retry without a note is refused for as long as its producer repeats it. The logs do not show that, but the simulator does
(`KafkaTrimsTest.soDoesOneWhoseShardIsOutOfReachWhenItsTrimIsDue`). It was wrong to copy that rule from the groups, where a missing note costs only exactness. A trim now repeats the survey until it succeeds.

After a forced trim a retry gets its offset in the new numbering. That stays, since the other choice is a timeout for a stored batch.
