# After a recovery, a name resumed past messages that had been given up

**Found by** a review of the manual's exceptions.

**How it showed.** The manual said that a count includes given-up messages, so `orderedBefore()` made a loader skip them, and the
plan did not list its name. The test below showed it in 12 of 16 seeds.

**Cause.** A recovery rebuilt only the buckets that had lost records, and never looked whose messages it gave up.

**Fix.** `NameSalvage` attributes the given-up batches to names by the slices' records. The plan lists each such name with its
count before the first, and the shard sets it back at its next open. Where slices are lost too, it takes the lowest count that can
be right. Readers and groups still pass over the positions, which is what the operator accepts with the plan, and the guarantee
now says so. While a node of 0.2 is a member, counts stay as they were.

**Test.** `LossRecoveryTest.noNameResumesPastAMessageThatWasGivenUp` and `ResumeAfterRecoveryTest`.

**Cost.** A name may repeat kept messages. A plan that gives up messages loads every bucket and reads every slice. The view keeps
16 bytes for each such name until the next recovery that gives up messages. A trim no longer restarts a stopped log if a name had
lost messages, since its plan lists that name. There is a new command and a new record in slices. Reasoned, not measured.

**Tried and failed.** Reading the buckets' checkpoints one after the other failed while the log ran on, since they were replaced
and deleted first. They are now all read at the start.
