# A group that was reset to take back a topic skipped that topic's messages

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** A group dropped `orders`, and its `clicks` expired. After a reset to the start it named both, and got none of 50 kept orders.

**Cause.** The reset moved the group's one position up to the lowest floor of the topics that it had read last.

**Fix.** A reset no longer passes the log's start for floors: marks pass over what those hide. A reset leaves a `PendingReset`, which [the next member completes](../pending-resets.md).

**Test.** `ResetToKeptTest.aTopicThatIsTakenBackIsReadFromItsOwnStart`.

**Cost.** After a reset, a member fetches and drops the hidden messages that the log still has.
