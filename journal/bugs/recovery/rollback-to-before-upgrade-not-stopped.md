# A rollback to disks from before the upgrade was found, and the log went on

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The voters got back copies from before the upgrade. A broker found forgotten segments and stopped. Status stayed ready,
and position 1000 was acknowledged a second time in the same history.

**Cause.** The rollback had undone the upgrade, until every member had been up again. A report of a rollback waited for format 3, so the
broker sent none.

**Fix.** A report waits for no upgrade. In format 1 it ends the upgrade from 0.1, as a recovery does, so that the fact can be stored. A view
of format 3 also counts as forgotten if the root has a later leader term in an earlier format, so a latest disk is not overwritten.

**Test.** `RollbackBeforeAnUpgradeTest`.

**Cost.** A voter of an earlier release stops at the report, and must be upgraded. A leader of an earlier release cannot take one, so the
witness stops alone, after trying for 10 s.

**Tried and failed.** Weighed and not built: keeping the report in the leader's memory until the upgrade ends. The next election would
forget it, and the witness has stopped by then.
