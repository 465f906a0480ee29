# A name that still led to another node stopped a node, or a cold start for good

**Found by** a reading of the code, and then in the simulator.

**How it showed.** A node came back at a new IP address, and its advertised name still led to the old one, which another node had taken. The node stopped with
"another process answers". Once it no longer did, a voter in that state never took its seat, and a cold start waited for it for ever, long after the name was right.

**Cause.** `Joiner` took any other process at its address for a mistake in its file. `Restart` kept its sessions for as long as they answered, so a name was never looked up again.

**Fix.** A node stops only if the other process has its own id, or if the address is an IP address. Neither passes by itself. Otherwise it logs the cause and asks again
every second, and it never joins while the other node answers there. `Restart` closes a session to its own address that reached another process, and all its sessions
whenever it searches for a missing voter. It does that only between rounds, and no rule of a restart rests on a session.

**Test.** `AdvertisedAddressTest.aNodeWhoseNameStillLeadsToAnotherNodeJoinsOnceItNoLongerDoes`, `aColdStartGoesOnOnceAVotersNameNoLongerLeadsToAnotherVoter`, and
`aNodeThatAdvertisesTheIpAddressOfAnotherNodeStops` for what stays.

**Cost.** A node whose file names another node's host by mistake keeps running without joining, and logs why at once and every 30 s. A cold start that misses a voter reconnects about twice a second.
