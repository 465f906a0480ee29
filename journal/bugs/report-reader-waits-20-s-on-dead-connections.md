# A reader whose connections die silently waits 20 s, though new ones would work

**Fixed** between clients and nodes of 0.6. Found by an independent test of release 0.5.

**Cause.** A client could not tell a dead connection from a slow answer, so each part had a long timeout of its own. `Fetcher`'s was 20 s, and meanwhile it turned to the other copies, whose connections were dead too.

**Fix.** It is in the transport, so it holds for publishers, readers, members and commands alike. A node that has read bytes, or has stopped reading, sends `ALIVE` unless it has sent something else within half a second.
A client that hears nothing for a second after a send dials the same lane again. If that is welcomed and the old connection stays silent, the old one fails as if it had been reset. That takes about two seconds.

| Option | Why it lost |
| --- | --- |
| Shorter timeouts | They would end connections to nodes that are only slow, and throw their work away |
| `TCP_USER_TIMEOUT` | It also ends a connection that a node has stopped reading on purpose, and sees nothing beyond a proxy |
| Pings from the client | One can wait behind megabytes on a thin link. The node's word needs no turn in that queue |
| Heartbeats on idle connections | Thousands of idle clients would pay for them all the time |

**Limit.** A connection that dies while the client has sent nothing since it last heard is found at the next send, or by its user's own timeout. The simulator's connections do not have this.

**Test.** `DeadConnectionsTest`, on real sockets.
