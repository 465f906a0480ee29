# A spare that the stopped root had seated stops at every start once the latest disks are back

**Found by** an independent test of the fixes.

**How it showed.** While the log was stopped for a rollback, a voter was down for longer than `voter.replace.after`, and a spare took its place. With the voters' latest disks, that spare stopped at every start.

**Cause.** The stopped root still replaced voters. So the spare had its log, which is never dropped, and not [just a roster](../recovery/spares-never-start-after-latest-disks.md).

**Fix.** No voter is replaced while the log is stopped for a rollback. That root orders nothing, so it has no message to protect, and replacing goes on once the loss is accepted.

**Test.** `TwoTimelinesTest.aStoppedRootSeatsNoSpareForAVoterThatIsAway`.

**Cost.** A voter that dies for good in that time leaves the root one short until an operator acts, which it waits for anyway.
