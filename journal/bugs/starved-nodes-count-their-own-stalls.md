# Starved nodes took their own stalls for others' silence, and batches timed out

**Fixed.** `StarvedVotersTest` found it, when unrelated changes shifted its timing. With each node running for 30 ms a second, 374 messages were reported lost. In another case the lead changed three times in a minute, where one is allowed.

**Cause.** A shard sent an early batch back after 2 s, and a broker replaced its connection to a shard after 2 s of silence. Both counted time in which their own thread had not run, so batches went round and round.
Apart from that, voters found the patience that they needed only by changing the lead once for each doubling.

**Fix.** Those two timers count at most 100 ms of a stall of their own. While the lead churns, voters allow at once a stall that a leader has come back from, up to the same 4 s.

| Longest wait, over the seeds | Mean | Worst |
| --- | --- | --- |
| Before, 6 seeds | 22 s | Over the timeout |
| The connection's timer alone, 12 seeds | 24 s | 32 s |
| The holds' timer alone | 21 s | 29 s |
| Both | 17 s | 24 s |

**What failed.** Either change alone made the test pass, but only by shifting its timing.

With a starved leader, two of six seeds had more than one change of the lead before, and none of twelve after.

**Test.** `StarvedVotersTest`, unchanged. [Stalls of seconds](cluster/leaders-churn-when-starved.md#still-open-every-node-stalls-for-seconds) still end in timeouts.

**Cost.** A starved broker keeps a dead connection for longer, and a starved shard its holds.
