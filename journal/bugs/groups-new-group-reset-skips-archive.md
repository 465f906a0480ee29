# A reset of a new group skipped what its topic kept in the archive

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** A kept topic had 55 messages, and the log was trimmed at 50. After a reset to the start or to an early time, a new group got 5.

**Cause.** The reset looked for the start, or the time, among the topics that the group had read last. A new group has none.

**Fix.** A reset leaves a `PendingReset`, which [the next member completes](../pending-resets.md). That member looks for the start or the time among its own topics.

**Test.** `ResetToKeptTest.theNextMemberGetsWhatItsTopicKeepsBelowTheLog` and the two after it.

**Cost.** Every member describes its group when it opens.
