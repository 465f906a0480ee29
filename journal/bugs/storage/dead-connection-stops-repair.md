# A connection that had gone silent stopped repair

**Found by** an independent test of the core.

**How it showed.** A firewall forgot a broker's connections, and let new ones through. The cluster looked whole. When another node then died, its segments were never copied to that broker, so they stayed short of copies.

**Cause.** The root's leader kept one connection to each broker for its orders. Each order timed out, and the next went down the same connection. TCP gives that up only after about 15 minutes, and keepalive does not run while bytes are unacknowledged.
Every user of `Sessions` had the same fault, as in [dead-index-connections-hang-client](../reading/dead-index-connections-hang-client.md).

**Fix.** In `Session`, so for every caller. If a call times out, and nothing has arrived since it was sent nor does for 4 s more, the session closes. A closed connection is an ordinary fault, which every caller handles, so the rule can cost only time.

**Test.** `SilentConnectionsTest` silences the connections of the clients, a follower, the leader or everybody, and then asks for questions, repair, resharding and a trim. Three of its four cases fail without the fix.

**Cost.** A peer that is paused for longer than a call's timeout and 4 s gets a new connection. Work on a silent connection still waits that long: in the test, repair ends after up to 45 s, and readers go on after up to 38 s.

**Not taken.** `TCP_USER_TIMEOUT` also ends connections whose peer only reads slowly, and does not see a proxy that acknowledges and drops.
