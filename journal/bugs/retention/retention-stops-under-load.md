# Under a steady load, retention stopped once the cluster had a Kafka topic

**Found by** independent tests of clients and of the core, and a review of the change that made trims wait.

**How it showed.** Three nodes of 1 GiB with `retention.bytes=64MiB` got 1.5 million small messages a second. The log's start stood still, and a node held
700 MiB or more within 11 s.

**Cause.** The brokers' notes overflowed, so most rounds became holes. Holes were read newest first, for a quarter of the time, and a trim needs the oldest.
The review found more ways to wait for ever: behind a topic that was being sorted from the log's end, behind lost segments, behind a step of reading
that never fitted its timeout, and for an admin, behind a reading that each retry began again.

**Fix.** A trim waits only for the holes that it would take, which are read oldest first and without a pause. Retention goes as far as the first hole
meanwhile. Reading ends only if it stalls for 30 s, asks only for the topics in doubt, and is shared by an admin's retries. Lost segments hold up no trim.
Once a lane's notes are a quarter full, batches of topics without partitions are noted without routing numbers, so such a load makes no holes.

| Most MiB on a node, one run each on a busy machine | 1.5 million a second | All that it takes, about 4.7 million |
| --- | --- | --- |
| Oldest holes first | 421, and rising | 1,162 after 5 s |
| And brief notes | 118 | 399, and steady |

**Test.** `TrimProgressTest`.

**Cost.** While a trim waits, the leader reads with a whole core. A load that overflows the notes with partitioned topics, or with topics that alternate within
batches, must still be read. If it outruns that reading, disks fill and publishes are refused until retention has caught up.
