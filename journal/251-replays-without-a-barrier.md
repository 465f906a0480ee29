# Kafka's replays without a barrier for each fetch

Java's consumer has one fetch of 1 MiB a partition in flight, and each began with a read barrier at the root. Under load and faults
an audit's reader got 9 to 37 fetches a second, and about 100 without the load.

| Option | Verdict |
| --- | --- |
| Ask for the bounds while gathering | With blocks read ahead there is nothing to overlap. Not built |
| Reuse bounds for any fetch below the known end | A seek below a trim point would get deleted records. Not built |
| Reuse them only where a replay goes on, and check the answer | Chosen |

Committed records never change, so an old end matters only to an answer that reaches it. Such an answer, an empty one and any error
are made again with fresh bounds. A replay can hear of a trim up to 250 ms late, and gets the trimmed records meanwhile, without a gap.
A fetch that also has a partition at the log's end still waits for the barrier. The gain has not been measured.
