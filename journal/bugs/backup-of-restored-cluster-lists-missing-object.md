# A backup of a restored cluster lists an object that it cannot hold

**Fixed.** The backup is refused until that object has been copied or given up.

Found by reading the code. An object that was missing at the restore stays listed under the original's name. A backup that was made meanwhile succeeded.
Once the object was back and copied, the status let the operator release the original's hold, and that backup then lacked the file.

**Cause.** The status counted the objects that the copying had missed, and the root's test for backups did not. That was on purpose, since such an object may never come back.

**Fix.** Both ask the same question. The refusal names the two ways on: to put the object back, or to give it up with a recovery.

**Test.** `AdoptionTest.objectsThatArePutBackAreCopiedAndMeanwhileShownAsMissing`, which had required that backup to succeed, and `backupsGoOnOnceARecoveryHasGivenUpTheMissingObjects`.

**Cost.** A restored cluster that lacks an object has no new backup until an operator acts.
