# A transaction took a reader of another client, and committed without its group

**Found by** an independent test on real processes, before any release.

**How it showed.** With the reader on another cluster, commits succeeded and the group never moved. With the reader under another user, that happened only if the commit took over a second.

**Cause.** A group's shard asks its own cluster about a pending commit, in the name of the member's user. It was told that there is no such transaction, and dropped the commit.

**Fix.** `begin(reader)` refuses a reader of another `Weft`. One client has one user and one history.

**Test.** `GroupCommitTest.aReaderOfAnotherClientIsRefused`.
