# A node whose certificate has expired keeps its Kafka partitions, and status shows nothing

**Open,** and it has no test in the project yet. Found by an independent test of release 0.5.

**Cause.** `Front.describe` offers every listener that is up and not drained. A node that can take no new connections loses only the lead and its shards. Nothing watches a certificate's end.
