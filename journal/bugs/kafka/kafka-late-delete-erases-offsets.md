# A listener that woke carried out an old DeleteGroups, and erased offsets that were committed since

**Found by** an independent test of Kafka's clients.

**How it showed.** A deletion timed out at a paused listener and succeeded at another. The group committed 100. The first listener woke, and the
commit was gone.

**Cause.** The deletion took the group over under a new fence, did not look at the age of its connection, and its last step was not fenced at all.

**Fix.** A deletion must come on the connection that last committed, or on one made since. Another listener's commits are dated by the change of
listeners that followed the view which it stored with them, or else by the takeover. The last step is `Groups.deleteAsync(group, fence)`, which never
renews its revision. A join or removal that names only a static instance must come on a connection no older than that member's. Not covered: a
listener that serves commits on an outdated view, which it can for up to 5 s, and a connection made in the 2 s before a move. The client would have to
give up and commit elsewhere within that time.

**Test.** `KafkaAbandonedRequestsTest.aLateDeletionErasesNoLaterCommit`, `aDeletionUnderAFenceThatHasBeenPassedErasesNothing`,
`aLateJoinOrRemovalDoesNotEndTheNextRunOfAStaticMember`, and `CommitOrderTest`.

**Cost.** Reasoned: a tool that does not retry fails once if its connection is older than the last commit, or if no listener of this release has
written the group. One more read for each deletion. The note of `#order` has two more fields, which release 0.2 takes for another process's.

**Tried and failed.** Deleting by `__weft_forget` lost the group's own fence, which `KafkaFaultsTest` caught. Dating all foreign commits by the
takeover refused the first request after every move.
