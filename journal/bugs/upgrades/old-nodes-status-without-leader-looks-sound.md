# A status without a leader looks sound when a node of release 0.2 answers

**Found by** an independent test of the operator's tools, from reading.

**How it showed.** During an upgrade, `weft status --json` of this release printed no absent voter and 0 segments short of copies while the root had no leader. A script that waits for those would stop the next voter.

**Cause.** Only nodes of this release mark those as unknown, and the command printed what it was told.

**Fix.** The command and the client correct such a report: the count is -1, and all known voters are absent, or the node that answered if it knows none.

**Test.** `StatusReportTest`.

**Cost.** None.
