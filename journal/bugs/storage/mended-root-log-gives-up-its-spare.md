# A voter on a full disk gives up its spare after its log was mended, and then cannot start

**Found by** an independent test of [the fix for bad blocks](bad-block-in-root-log-keeps-node-down.md).

**How it showed.** Another program kept a voter's disk full, and two bytes of its log went bad. The scrub mended the log, but the spare was then empty, and the next start waited for space.

**Cause.** Any damage counted as a bad block, so the old log was deleted instead of becoming the spare. The other program took its space.

**Fix.** After it has found damage, the scrub reads every block of the file from the medium. The file is deleted only if one gives an error, which is the rule that a start has.
Wrong bytes are harmless in a spare, since it is overwritten under a new salt. If a block that was kept fails later, the spare is made anew, or the scrub finds it again.

**Test.** `BadBlockTest.aDamagedLogThatCanBeReadKeepsItsSpaceOnAFullDisk`.

**Cost.** One more read of a damaged log. A file that gives errors is still deleted, so a voter whose disk is both failing and kept full may have to wait for room.
