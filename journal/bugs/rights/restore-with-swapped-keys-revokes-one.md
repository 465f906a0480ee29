# A restore with the nodes on each other's hosts revokes a key that is still needed

**Found by** an independent test of the operator's tools, from reading.

**How it showed.** Node 1 is restored on node 2's host, with that host's certificate, and node 2 on node 1's. The first to join gave up its old key, which was revoked for good, so the second was refused.

**Cause.** The root took each first join after a restore for a change of key.

**Fix.** A restore sets the recorded keys aside. Those that no node has taken are revoked once each node that had one has joined or been removed. Outside a restore a replaced key is revoked at once, as before.

**Test.** `NodeKeysTableTest.afterARestoreNodesMaySwapKeysAndThoseThatNobodyTakesAreRevoked`.

**Cost.** While a node of the backup stays away, the replaced keys of the others stayed good. [A later fix](absent-node-keeps-replaced-keys-good.md) ended that.
