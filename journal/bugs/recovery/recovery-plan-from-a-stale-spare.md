# A recovery's plan came from the old log of a node that was no longer a voter

**Found by** an independent test of backup and recovery, on real processes.

**How it showed** Through a seed that had retired, the plan said that the log ended at 100 when it ended at 1,000. Accepting it failed, and
status did not say whom the voters waited for.

**Cause** Without a leader, status and recovery took the seeds for the voters.

**Fix** Status, the plan, the check for voters that ran through the outage and the consent all go to the voters that `VoterSearch` finds, so
a voter that is no seed counts too. A retired node previews no log. Status no longer suggests a recovery where only a vacant seat would make
up the majority.

**Test** `VoterChangesTest.statusAndARecoveryThroughARetiredSeedFindTheVoters`.

**Cost** Status without a leader takes one or two more round trips, of up to 300 ms each if a machine is silent. Nodes of an older release
cannot be asked, so with only those the seeds are used. Reasoned, not measured.
