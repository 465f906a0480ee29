# A dropped role lowered retention, and deleted the log

**Found by** an independent test of an attempt at [taking a lower value](lower-value-never-adopted.md), on real processes. No release had it.

**How it showed.** All files but one had been given a short `retention.time`, so the cluster kept the long one. The last node then started without the role `root`. The short value was taken, and the log was trimmed.

**Cause.** The attempt took any lower value that had never been overruled, as soon as all files with a say agreed. A node that gives up its say completes such an agreement.

**Fix.** The attempt was undone. A value falls only when a node's own line changes to it.

**Test.** `EarlyDeletionTest.norDoesANodeThatGivesUpItsSay`.

**Cost.** The bug that the attempt had fixed is open again. It loses nothing.
