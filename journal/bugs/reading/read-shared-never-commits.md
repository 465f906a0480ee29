# `weft read --group --shared` did not commit a backlog that it took over

**Found by** an independent test of the clients.

**How it showed.** The survivor of two members printed 107 lines of the other's keys. The lag stayed at 107, and the next reader printed them again.

**Cause.** The command committed only when its position had changed, and one poll went back for the new keys and came to the same position.

**Fix.** It also commits whenever a poll has printed something.

**Test.** `ReadingManualTest.theReadCommandCommitsABacklog`.

**Cost.** None.
