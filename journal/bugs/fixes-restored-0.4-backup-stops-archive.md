# A cluster never archives again if the eight oldest files that it lists are missing

**Fixed.** Archivers look for the latest files, and then for any later object. No release had this bug.

Found by an independent test of the fixes of backups. A cluster that was restored from a backup of 0.4 stayed stuck, with its latest files in the bucket.

**Cause.** [The check of an archiver's store](bucket-nodes-differ-in-endpoint.md) took the first files of the list, which are the first to expire.

**Fix.** It takes the last ones. A root that was rolled back may list only replaced objects, so any later object counts too.

**Test.** `StoreFaultsTest.theArchiveGoesOnWithoutItsOldestFiles`.
