# A message that races with its topic's deletion does not bring the topic back if another follows, and is then trimmed

**Open.** An independent test of topics found it.

A message was acknowledged while its kept topic was being deleted as empty, and a second followed at once. In 28 of 30 races the topic lost its settings, and a trim then took the message.

**Cause.** An indexer asked for the revival a tick after the deletion. By then the second message had created the topic anew, and only an unchanged record was revived.

**Test.** `EmptyTopicDeletionTest.soDoesOneOnItsWayThatAnotherOvertakes`.
