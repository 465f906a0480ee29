# A leader whose machine took no new connections kept the lead, if a second node ran there

**Found by** an independent test of the core, with six nodes on three machines and a firewall rule that drops SYNs.

**How it showed.** Two minutes later the same node still led, status said that the root had no leader, and no reader could open.

**Cause.** The `DialCheck` found a node only if its dials with every other node failed. Two nodes of a machine reach each other without passing its firewall.

**Fix.** It is enough that the dials with the other machines fail. The nodes that share a suspect's machine are examined too, since the ring may lead to them from within it.
If that would leave no majority of sound voters, as with one or two machines, the earlier rule decides, so whatever was found before is still found.
A node that is found needs no room in `SlowNodes` if another of its machine is listed, or with f = 1 only one of the two would lose its work.

**Test.** `NewConnectionsTest.allNodesOfTheLeadersMachineLoseTheirWork`. `theLeaderHandsOverThoughTheOthersShareAMachine` guards the earlier rule.

**Cost.** After a failed dial, more nodes dial each other, within the same limit of eight beside the voters. A machine with more owners than that takes several checks, and some may be missed.
Nodes that share a firewall but have different names in `machine` still hide each other.
