# A message that races with its topic's deletion does not bring the topic back if another follows, and is then trimmed

**Fixed.** An independent test of topics found it.

A message was acknowledged while its kept topic was being deleted as empty, and a second followed at once. In 28 of 30 races the topic lost its settings, and a trim then took the message.

**Cause.** An indexer asked for the revival a tick after the deletion. By then the second message had created the topic anew, and only an unchanged record was revived.

**Fix.** A deleted name is not used again until the brokers' earlier batches have been ordered and counted. A message for a topic that is being deleted as empty brings it back at once. See [the design](../settled-deletions.md).

**Test.** `EmptyTopicDeletionTest.soDoesOneOnItsWayThatAnotherOvertakes`.

**Cost.** After a deletion with its messages, a message or a change for that name waits until the deletion is settled. That needs every running broker and the topic's indexer.
