# With TLS, 400 reading clients keep a restarted cluster down until they are stopped

**Open.** Found by an independent test of full restarts.

**How it shows.** Nothing was acknowledged in 92 s, and each node said that it waited for the other voters, which ran. The cluster was whole 27 s after the readers were killed. With cheaper keys it came back by itself in about 40 s, and without TLS in 17 s. Release 0.5 has it too.

**To stage it.** Give three nodes certificates with RSA keys of 4,096 bits. Let 400 Java clients follow the log, each in a group. Kill all nodes, and start them at once. It needs eight cores.

**Cause.** One thread of `Listener` does the handshakes of clients and voters alike. 2,694 sockets waited for it, of which 2,432 were abandoned. `Restart` gives a survey 500 ms with its handshake, and then queues again. A node that has not joined refuses a client only after the handshake, and the client is back within 200 ms.

**Fix to try.** Let nodes reach each other whatever clients do. Drop the work for a connection that has gone, and make clients back off.

**Test.** None yet.
