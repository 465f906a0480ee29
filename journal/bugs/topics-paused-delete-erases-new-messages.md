# A deletion of an empty topic that is held up for a second erases messages that were published and archived meanwhile

**Open.** An independent test of topics found it.

A client was paused between its check and its deletion. Meanwhile 100 messages were acknowledged, and the log was trimmed past them. The topic and its files were then gone.

**Cause.** The root raised the position up to which the client had checked to the log's start, and dropped the files at once.

**Test.** `EmptyTopicDeletionTest.aMessageThatIsArchivedAfterTheCheckKeepsItsTopic`.
