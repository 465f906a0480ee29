# A moved shard goes back to its node when that node's drain is cancelled

**Fixed.** An independent test of ordering suspected it from the code, and the simulator showed it. The manual says that a drain ends a move.

**Cause.** The root forgot a move when the node failed, but only ignored it during a drain.

**Fix.** From format 5 a drain forgets it too.

**Test.** `ShardCommandsTest.aDrainEndsAMoveThoughItIsCancelled` fails without the fix.

**Cost.** None.
