# A message that waits behind a missing batch does not bring its deleted topic back, and is then trimmed

**Fixed.** It was a lead from [settled deletions](../settled-deletions.md). The simulator shows it. It has not been tried on real processes.

**How it showed.** A shard held a message for a topic that is kept for ever, because its publisher's earlier batch was missing. The topic was deleted as empty, and another publisher's message created it anew, with no settings. The held message was then acknowledged, and the next trim took it. The manual says that a message on its way brings the topic back as it was.

**Cause.** `DeletionCheck` waits until the shards have answered for the brokers' earlier batches, and "held" counts as an answer. Once the name is used again, nothing brings the old record back.

**Fix.** A lane keeps the ids of each batch's topics. When it is drained, it names the deleted topics of the batches that shards hold, and the root brings those back. Waiting for such a batch could stall, since the missing one may be held back for the same deletion.

**Test.** `EmptyTopicDeletionTest.soDoesOneThatWaitsForItsPublishersEarlierBatch`, with both kinds of deletion.

**Cost.** Eight bytes for each topic of a batch on its way. If the held batch is given up later, its topic has come back without a message. A batch that its broker has handed back to the publisher counts as not yet sent.
