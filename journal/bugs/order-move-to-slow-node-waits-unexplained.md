# `admin move` to a node that is listed as slow waits without saying why

**Fixed.** An independent test of ordering found it in the code.

**Cause.** Such a node gets no shards, and the status does not show the list.

**Fix.** The root's answer about a move says so, and the command prints it. The move still follows once the node is quick.

**Test.** `StalledWorkTest.aSequencerGetsShardsAgainOnlyOnceTheBrokersReachIt` checks the answer, though not the printed line.

**Cost.** One added field.
