# A leader without new connections kept the lead while another node was listed as slow

**Found by** an independent test of [the check of dials](two-nodes-on-a-machine-hide-no-new-connections.md), as a lead.

**How it showed.** In one of five runs on an overloaded host, no new connection reached the leader for 50 s, and it did not hand over. Acknowledgements stopped for 47 s. None was lost.
A healthy node had just been listed as slow. The simulator shows the same with a node that has healed and is still listed. That this was the whole cause on real processes is not proven.

**Cause.** At most f nodes are listed, and one stays for a time that doubles with each finding. With the list full, the leader could not be listed, and so did not hand over.

**Fix.** A node without new connections takes the place of listed nodes that do get them. The bound stays.

**Test.** `NewConnectionsTest.theLeaderHandsOverThoughAnotherNodeIsStillListed`.

**Cost.** A node that really is slow can get shards again while the other is listed.

**Also seen.** With no machine able to dial, which is beyond the promises, a short pause of the leader made the lead change ten times in 10 s, until the network healed. That was not changed.
