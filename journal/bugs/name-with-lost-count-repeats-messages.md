# After a recovery that loses a name's records, its publisher resumes too early and repeats messages

**Open.** The name takes the lowest count that is possible, which may be 0. It never skips a message.

Found by a review of the project's own records. It takes the loss of a checkpoint or of slices, beyond f, with no running node that remembers them. The plan says so, but the publisher is not told.

**Cause.** A count does not say that it is only a bound, and a name with no record left looks like a new one.

**What a fix needs.** A mark on such names, and on every new name in their buckets, so that resuming fails until the program or an operator accepts repeats.

**Test.** `ArchiveLossTest.aNameWhoseCountIsLostDoesNotResumeFromAGuess`, which is expected to fail.
