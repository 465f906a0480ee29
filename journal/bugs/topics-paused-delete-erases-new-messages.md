# A deletion of an empty topic that is held up for a second erases messages that were published and archived meanwhile

**Fixed.** An independent test of topics found it.

A client was paused between its check and its deletion. Meanwhile 100 messages were acknowledged, and the log was trimmed past them. The topic and its files were then gone.

**Cause.** The root raised the position up to which the client had checked to the log's start, and dropped the files at once.

**Fix.** The root ignores how far the client has checked. The topic keeps its files, and is still archived, until the root's own check has found it empty. See [the design](../settled-deletions.md).

**Test.** `EmptyTopicDeletionTest.aMessageThatIsArchivedAfterTheCheckKeepsItsTopic`.

**Cost.** A deletion as empty is answered only once it is settled. During an upgrade from 0.4, that of a kept topic fails as unavailable.
