# A recovery that gave up 1 of 5,020 messages deleted 5,016, which running brokers had

**Fixed.** Found by an independent test of the operator's tools. Release 0.5 has it too.

**How it showed.** Two voters that were brokers lost their disks. After the recovery of the voters, that of the segments moved the log's start past the last lost segment. The plan's first line counted only that segment.

**Cause.** An old root misses the segments that [a forgotten trim](salvage-rollback-after-trim-drops-archived-messages.md) has deleted. So with all brokers up, the recovery took every missing segment for trimmed, and all before it too. A broker with an empty disk is up as well. An accepted rollback led to the same code.

**Fix.** That guess is gone. The disks begin after a lost range only if it is their first, so nothing that can be read goes. After a real forgotten trim, what lies between the segments that are left goes back into the log from the topics' files, as after any loss.
The plan's first line also says in how many ranges the archive loses messages.

No proof of a trim was worth keeping in its place. A broker knows that it once saw a later view, but not whether a file that it lacks was trimmed or lost.

**Test.** `ArchiveRollbackTest.segmentsThatAreLostBesideARollbackTakeNoOthersWithThem`. `RepeatedLossTest` still shows that kept topics lose nothing in a rollback.

**Cost.** After a forgotten trim, the log begins at the oldest segment that is left, and needs room for the messages that go back into it.
