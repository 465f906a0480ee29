# A leader whose hand-overs had failed reported a rollback that never happened, and the log stopped

**Found by** an independent test of [the fix that keeps a rollback's timelines apart](latest-disks-stop-themselves.md), on real processes.

**How it showed.** One follower's disk hung, and the leader was cut off from all other nodes. It tried ten times to hand over, and was killed. When it came back it said that the voters
had been rolled back, and every publish failed until an operator accepted a loss. 0.2 does not have this.

**Cause.** A starting voter takes all entries of its log but the last for committed, since a leader sends one at a time. After a hand-over that failed, the leader began a new leader term at
once, behind an entry that had not committed. Its log so ended in several leader terms that the others never had.

**Fix.** A leader whose hand-over has failed takes entries again only once its whole log has committed, as one that was just elected does.

**Test.** `FailingVoterDiskTest.handOversThatFailLeaveNoSignOfARollback`.

**Cost.** Such a leader waits for one more commit, which its first entry would have waited for anyway.
