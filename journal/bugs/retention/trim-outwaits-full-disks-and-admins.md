# A trim kept full disks waiting for two minutes, and a slow one failed as "accepted"

**Found by** a review of [the survey of producers' batches](../../trimmed-retry-has-no-offset.md), and a fault test on a starved machine.

| Fault | Cause | Fix |
| --- | --- | --- |
| With full disks and a silent shard, a trim waited for 120 s | The survey knew only of a shortage in the view, which comes once the reserve is used up too | After 4 s it asks the brokers, by the same code as a forced trim |
| An admin's trim failed after 10 s, and happened later | A node could not tell a slow trim from a blocked one | It asks the leader. The call waits unless more than f brokers are down, the archive has a problem, an upgrade is unfinished, or the start has not moved for 150 s |
| One silent shard had all shards surveyed again and again | The whole survey was repeated | Only the failed range is |
| A bug in the survey would have passed for a failed request | It ran inside a future | It runs as a task of its own. This has no test, since it takes a bug |

**Tests.** In `SlowTrimTest`: `fullDisksDoNotWaitForAShardThatCannotBeSurveyed`, `anAdminWaitsForATrimThatIsOnlySlow`, `anAdminDoesNotWaitForEver` and `onlyTheShardThatFailsIsSurveyedAgain`.

**Cost.** A waiting admin costs the root one command a second. A stopped log whose shards refuse the survey at once now waits the 4 s too.
