# A Kafka commit that finds no room fails other members' commits too

**Fixed.** An independent test of the listener suspected it from the code.

**Cause.** Commits that wait behind another are stored as one write, and all got its outcome.

**Fix.** If such a write is refused for room, its commits are tried one at a time, in order.

**Test.** `MergedCommitsTest`.

**Cost.** In a full bucket, each commit can take a write of its own.
