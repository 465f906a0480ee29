# 312. A batch that is ordered after it was split, and lines that cannot be checked

**A split batch.** Brokers learn one by one that `topics.max` is reached, so one can take a batch that the next refuses. The publisher
splits it once the shard says that it has no copy, but the first copy can still be on its way. Whichever came second was answered
`INVALID`, which ended the publisher with "the cluster rejects this publisher's identity". It was seen once in the run of all limits, and
`RefusalTest.aBatchThatOneBrokerTookReachesTheShardAfterItWasSplit` failed in both orders.

| Option | Why not |
| --- | --- |
| Split only when every copy has been refused | A broker that died with a copy would cost the neighbours, or the publisher |
| The client works out which of the two was ordered | Answers name only a sequence, which the whole and its first part share, and parts are split again |
| The shard answers any part of an ordered batch with its positions | It would also acknowledge other bytes that a faulty client sent under those numbers |
| **The shard does so only for an ask, and a part that hears `INVALID` asks** | Chosen. Nothing changes for a batch that was never split |

**Unchecked lines.** `weft publish --resume` skipped lines that had no fingerprint and were trimmed or unreadable, with a note on standard
error and exit status 0. With other input, that lost those lines. It now fails, unless `--trust-input` is given. A job that resumes a name
of 0.1 under retention needs that once, which we judged cheaper than a silent loss.

**Topics beyond the quota.** The same lag let a topic in that the root then did not list: with `topics.max=3`, a fourth was acknowledged
once, refused afterwards, and missing from `weft topics`. Listing such topics after all would have let each new lane raise the quota.
Always waiting for the root would cost every first use of a topic on a lane a commit, and a light load changes brokers each minute. So a
lane waits only near the quota, which it knows from a count in the view that changes when it doubles, or when over 128 topics wait.
