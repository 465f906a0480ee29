# A commit straight after `seek(e.start())` did not store the accepted loss

**Open.** Found by an independent test of other fixes.

**How it showed.** Four members in turn sought, committed and closed. Each was told of the same loss, and the group's `lost` stayed above 0.

**Cause.** The seek asks the cluster what is gone, in the background. A commit before the answer left those slots' marks out, and succeeded. A bookmark had the marks from before the seek.

**Test.** `CommitAfterSeekTest`.
