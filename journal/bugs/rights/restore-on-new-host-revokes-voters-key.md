# A restore with one node on a new host revoked a voter's key

**Found by** an independent test of [the fix for absent nodes' keys](absent-node-keeps-replaced-keys-good.md), which caused it, on real processes.

**How it showed.** Node 1 was restored on a new host, with a new key, and node 2 on node 1's old host, with that host's key. If node 1 joined first, node 2 was locked out
for good. Once the root then had no leader for 100 s.

**Cause.** A node's first join with a new key revoked its old one at once, though a node that had not joined yet could have it.

**Fix.** A key of the backup that its node does not come back with, or whose node is removed first, stays good until every member has joined or been removed.
A key that a node has joined with since the restore ends as before.

**Test.** `RestoredKeysTest.aLateVoterMayTakeTheOldHost`, `NodeKeysTest.aRestoredVoterMayBringTheKeyOfOneThatJoinedWithANewOne` and three in `NodeKeysTableTest`.

**Cost.** While a node stays away after a restore, those keys stay good, and [the operator is asked](absent-node-keeps-replaced-keys-good.md).

**The first fix** waited only for nodes with the `root` role, so any other that came later with such a key was refused. That was a guess, and ended with format 6.
`RestoredKeysTest.aLateBrokerMayTakeTheOldHost` shows it.
