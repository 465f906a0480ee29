# A message that waits behind a missing batch does not bring its deleted topic back, and is then trimmed

**Open.** It was a lead from [settled deletions](../settled-deletions.md). The simulator shows it. It has not been tried on real processes.

**How it showed.** A shard held a message for a topic that is kept for ever, because its publisher's earlier batch was missing. The topic was deleted as empty, and another publisher's message created it anew, with no settings. The held message was then acknowledged, and the next trim took it. The manual says that a message on its way brings the topic back as it was.

**Cause.** `DeletionCheck` waits until the shards have answered for the brokers' earlier batches, and "held" counts as an answer. Once the name is used again, nothing brings the old record back.

**A fix to try.** A held batch keeps its topic from being deleted as empty. Merely waiting for it can stall, since the missing batch may be held back for the same deletion. Nothing has been tried yet.

**Test.** `EmptyTopicDeletionTest.soDoesOneThatWaitsForItsPublishersEarlierBatch`, expected to fail.
