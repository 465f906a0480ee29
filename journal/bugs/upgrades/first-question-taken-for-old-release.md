# A healthy cluster was taken for an old release, so a Kafka consumer passed trimmed records untold

**Found by** an independent test of the core, in a recorded history. Release 0.2 has no such questions.

**How it showed.** With no fault, the first `topicCountsAsync()` on a trimmed log said that no total was exact. A user with limited rights read `__weft_log` across a trim, and got no error.

**Cause.** Before a request that only release 0.3 knows, a client learns the node's release by sending `Describe`. The service for summaries has no such request, and closed the connection as `INVALID`.
That is also the answer of a cluster that is not upgraded. The simulator cannot show it, since its connections know their peer's release from the start.

**Fix.** Each service has a greeting of its own. For summaries it asks about no topics, which release 0.2 answers too. The other uses of a peer's release all come after an answer, or allow for its being unknown.

**Test.** `FirstQuestionTest`, on real processes.

**Cost.** None.
