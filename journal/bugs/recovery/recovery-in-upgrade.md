# A recovery of voters during an upgrade from 0.1 kept the history, and a publisher was acknowledged falsely

**Found by** an independent test of suspected faults.

**How it showed.** A paused publisher was told its successor's position, and a paused reader missed 110 messages.

**Cause.** Format 1 cannot store a history, so the new one began only when the upgrade ended. Identities and segment ids were
given out again until then.

**Fix.** The first leader after such a recovery commits `BeginRecoveredHistory`, which ends the upgrade from 0.1 and begins the
history before anybody is answered. A recovery is refused while a voter that it can reach runs an earlier release, since that one
could lead.

**Test.** `FormatsTest.aRecoveryAtTheFirstStartBeginsAHistory` and `aClientOfTheInheritedHistoryIsRefusedAfterARecovery`.
The first tests went with the rolling upgrade from 0.1. `RecoveryInAnUpgradeTest` has the paused clients in upgrades from 0.3 and 0.4.

**Cost.** Voters must be upgraded before a recovery, and nodes of 0.1 before they join again.
