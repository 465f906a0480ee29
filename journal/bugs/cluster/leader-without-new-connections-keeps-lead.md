# A leader that took no new connections kept the lead

**Found by** an independent test of the core, with a firewall rule that drops SYNs.

**How it showed.** The leader's host kept its established connections and dropped new ones. No reader could open, and status said that the root had no leader, until an
operator stopped that node. The same held for a leader that could not dial, and for a shard's owner.

**Cause.** Beats, pings and the leader's delay probes use lasting connections. Requests use new ones, and their failures were told to nobody.

**Fix.** From format 3, the leader runs a `DialCheck` every 4 s: the voters, the shards' owners and the listed nodes each make one call to the next in a ring, on a new
connection. If one fails, its ends and the voters all dial each other, twice. A node for which all dials in, or all dials out, failed both times joins `SlowNodes`, and so
loses the lead and its shards. It stays listed while that lasts. Such a leader commits the list before it hands over, since it may not reach its successor.
A dial that is refused, as for lack of descriptors, counts like one that is dropped.

The rule affects only who leads and owns, never an answer. A dead or paused node is not found, since it must answer the leader in both rounds. A busy one is found only if, while it answers
on its old connection, every new one takes over 1.5 s twice in a row, and a majority of the voters have no such trouble. If all nodes are affected, there is no such majority and
nothing moves. If the fault follows the lead, the list's limit of about f nodes and its doubling wait bound the moves. It could hurt a node whose handshakes alone are that slow: it loses its shards for 10 s or more.

The voters' delay measurement was not made routine instead. It sends hundreds of pings, takes 150 ms of silence for a broken link, and cannot see a node that fails to dial, or an owner that does not vote and takes no dials.

**Test.** `NewConnectionsTest`. Lack of descriptors has no test of its own.

**Cost.** One connection for each voter and owner every 4 s. The fault lasts about 10 s. A node that drops only its clients' connections is not found, and one that is found while the list is full waits for room.
