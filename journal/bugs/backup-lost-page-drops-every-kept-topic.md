# Giving up one small archive segment drops the files of up to every kept topic, though all are whole

**Open.** A lost page of the manifest takes all files below it, and the plan does not say so.

Found by an independent test of backup and recovery. After one page was given up, none of 260 topics had a message.

**Cause.** `ManifestTree` puts nothing in the place of a lost page. The segments below it stay, unlisted.

**What a fix needs.** Files and pages that say in their segments what they are, so that the catalog's unlisted segments can be listed again. Those of fenced jobs must be told from the others.

**Test.** `ArchiveLossTest.aLostPageOfTheManifestCostsNoFile`, which is expected to fail.
