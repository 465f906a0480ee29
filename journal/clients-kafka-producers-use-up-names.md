# Kafka producers that had gone used up the names that Weft's own publishers need

**Found by** an independent test of the clients.

**How it showed.** After 48 runs of a job that writes 500 partitions, on small nodes, new producers and names were refused.

**Cause.** Each pair of a producer and a partition is a name for 26 hours, and they came from the one pool of all names.

**Fix.** They may take seven eighths of a shard's and a bucket's names. The rest is for named publishers, and for the partitions of producers without idempotence.

**Open.** New idempotent producers are still refused at their own limit, with `KAFKA_STORAGE_ERROR` and a line in the node's log that names the remedy. Forgetting
names sooner was rejected: nothing tells a producer that has gone from one that will retry, and forgetting an hour's stamp ends every new producer of that hour.

**Test.** `KafkaNamesRoomTest`, in which `producersThatHaveGoneLeaveRoomForNewOnes` is expected to fail.

**Cost.** Idempotent producers reach their limit an eighth sooner.
