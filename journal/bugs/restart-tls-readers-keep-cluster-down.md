# With TLS, 400 reading clients keep a restarted cluster down until they are stopped

**Fixed.** Found by an independent test of full restarts.

**How it shows.** Nothing was acknowledged in 92 s, and each node said that it waited for the other voters, which ran. The cluster was whole 27 s after the readers were killed. With cheaper keys it came back by itself in about 40 s, and without TLS in 17 s. Release 0.5 has it too.

**To stage it.** Give three nodes certificates with RSA keys of 4,096 bits. Let 400 Java clients follow the log, each in a group. Kill all nodes, and start them at once. It needs eight cores.

**Cause.** One thread of `Listener` does the handshakes of clients and voters alike. 2,694 sockets waited for it, of which 2,432 were abandoned. `Restart` gives a survey 500 ms with its handshake, and then queues again. A node that has not joined refuses a client only after the handshake, and the client is back within 200 ms.

**Fix.** [Handshakes have threads of their own](../reconnecting-crowd.md), and nodes have other ones than clients. A socket that has closed leaves the queue, and a node's handshake outlives the call that began it. A node that admits nobody spends little on clients. Sessions are resumed.

**Test.** `HandshakeCrowdTest` and `HandshakeQueueTest`. In the case above, all were served after 32 s, on processors that other work shared.

**Cost.** In a crowd, a node that is starting lets most clients time out, where it told them why. Each of those loses half a second before it tries another node. A node of 0.6 waits with the clients.
