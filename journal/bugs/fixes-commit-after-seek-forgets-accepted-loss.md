# A commit straight after `seek(e.start())` did not store the accepted loss

**Fixed.** Found by an independent test of other fixes.

**How it showed.** Four members in turn sought, committed and closed. Each was told of the same loss, and the group's `lost` stayed above 0.

**Cause.** The seek asks the cluster what is gone, in the background. A commit before the answer left those slots' marks out, and succeeded. A bookmark had the marks from before the seek.

**Fix.** The commit waits in its turn for the answers to earlier seeks, also if the reader seeks again or closes. If none comes, it fails as `UNAVAILABLE`. A seek accepts at once what the reader knows to be hidden, so a bookmark has that.

**Test.** `StoredSeeksTest`.

**Cost.** A bookmark cannot wait. Taken before the answer, it lacks what only the archive knows to be gone, so its next reader can be told again.
