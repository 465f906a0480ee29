# Objects that the store refused to delete delayed the deletion of later ones

**Fixed.** Found when a change of timing tipped a test.

**How it showed.** With 2,200 locked objects, one that was trimmed a minute later stayed for 27 seconds.

**Cause.** Each refusal is retried for about half a second, and 16 deletions ran at once. So a sweep of 1,024 locked objects took 36 seconds, and later objects waited for it.

**What failed.** We first blamed the pause after a failed sweep, and skipping it changed nothing.

**Fix.** 64 run at once. A later object can still wait for such sweeps, but for a quarter of the time.

**Test.** `StoreFaultsTest.thousandsOfObjectsThatCannotBeDeletedStopNothingAndGoLater`.
