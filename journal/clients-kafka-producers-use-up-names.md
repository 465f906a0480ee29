# Kafka producers that have gone use up the names that new ones and Weft's own publishers need

**Found by** an independent test of the clients.

**How it showed.** After 48 runs of a job that writes 500 partitions, on small nodes, new producers and names were refused, and status was ready.

**Cause.** Each pair of a producer and a partition is a name for 26 hours, in the one pool of all names.

**Open.** Temporary names need a share of their own, and status should tell when it is full. Not tried.

**Test.** `KafkaNamesRoomTest`, expected to fail.
