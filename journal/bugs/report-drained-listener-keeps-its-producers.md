# A drained listener keeps its Kafka producers, and they hang when it stops

**Open,** and it has no test in the project yet. Found by an independent test of release 0.5.

**Cause.** It names another listener as each partition's leader, but goes on taking batches. So its producers never ask for metadata, and know no other listener when it stops.
