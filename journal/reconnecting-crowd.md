# How does a cluster restart under a crowd of clients?

Nodes shake hands apart from clients, work for clients that have left is dropped, and sessions are resumed. [The manual](../docs/security.md#many-clients-at-once) has the rules.
The aim was a first acknowledgement within 5 s of when it comes with no crowd, and all of 2,000 clients served 30 s later. The second holds. The first is missed by up to 1.6 s with Java's clients and RSA 4096.

## The problem

[400 readers kept a cluster down](bugs/restart-tls-readers-keep-cluster-down.md). One thread shook hands with everybody in the order of arrival, also with those who had left, and a voter gave up after 500 ms.
Clients of 0.6, of Kafka and of HTTP cannot be changed, so the node has to cope alone.

A signature with RSA 4096 takes 5.6 ms here. A Java reader opened about 15 connections until it had settled, and needs a signature from each of three nodes.
So 2,000 readers cost at least 34 s of processor time, or 5.6 s on six threads. Without resumption it is five times that.

## The result

`bench/crowd --key rsa4096 --node-cores 0-11 --client-cores 12-31 --patience 40`, on an idle machine of 32 cores with JDK 17, in turn with 0.6. Times are seconds from the start of three nodes.
These runs always served a line's newest socket. [Taking turns with the oldest](#options) came later, and was not measured.

| Readers | First acknowledgement | All served | Release 0.6 |
| --- | --- | --- | --- |
| One | 4.0, 4.2, 4.5 | | 4.8, 4.2, 3.8 |
| 2,000 of Java | 10.6, 9.9, 9.4 | 15.1, 13.4, 12.9 | No acknowledgement in 40 s twice, and no result in 125 s once |
| 2,000 of Java, of release 0.6 | 10.4 | 11.8 | |
| 2,000 of Kafka | 5.5 | 11.3 | |
| 2,000 of HTTP | 4.1 | 9.8 | |

No node was declared dead. The publisher is a Java client in every row. Java's readers keep opening new sockets ahead of it, and the others wait with the ones that they have.

The next runs had four cores for all three nodes and four for the clients, on a busy machine. Both sets were full, and with no crowd the first acknowledgement took 5 to 9 s.

| Readers | First acknowledgement | All served |
| --- | --- | --- |
| 700 of 0.6, RSA 4096, nodes of 0.6 | None in 60 s | |
| The same, with these nodes | 12.9, 14.2, 24.5, 14.2 | 33, 45, 45, 39 |
| The same, always the oldest first | 10.3 | 33 |
| The same, without tickets | 14.7 | 44 |
| 700 of 0.6, without TLS | 8.6 | 13 |
| 2,000 of HTTP, RSA 4096 | 10.4 | 38 |
| 2,000 of Kafka, RSA 4096 | 10.0 | 50 |
| 500 of 0.7, the keys of `weft init`, three cores for the nodes | 17.1, 14.4 | 22, 19 |

In the last row, all 500 first joined their groups at once. That took 32 s, and no node was declared dead. RSA 2048 and P-384 were not timed.

## Where the time goes

In the first run with 700, the nodes listened after 3 s, and admitted clients after 8. Until then about 1,000 sockets came each second, and 16 got a handshake.
Afterwards 30% of the nodes' processor time went to the JVM's second compiler, 15 to 28% to clients' handshakes, and under 10% to accepting. A full handshake took 6 ms, and a resumed one 0.55.
There were 3.4 full ones for each reader, where three are the least, and about ten resumed ones.

## Options

| Option | Verdict |
| --- | --- |
| Tell nodes by ALPN, and give them threads of their own | Taken. SNI would do as well, but proxies route by it. A node of 0.6 gives no hint, and waits with the clients |
| Let Netty give its tasks to an executor | With BoringSSL the signature is no such task. So `ServerHandshake` drives the engine itself, and the socket stays on its loop, which sees it close |
| Refuse all clients before the handshake until the node has joined | Probes and operators would get no answer, and old clients would come back at once. A socket that waits is the only backoff that a node can impose |
| Slow down while the node has not joined | Taken, as "while it admits nobody". That also covers a root without a leader, and the limit on connections |
| Serve the newest first | We expected it to win, since the oldest is about to leave. It did not: one run with the oldest first was as good as the best of four. Clients' timeouts differ and double, and the oldest are the patient ones, such as publishers. With the newest first, one waited 10 s. Now they take turns, since equal timeouts would still defeat the oldest first |
| The shortest line first, by host | Taken, for probes and lone clients. Sockets with a ticket have their own line. All benchmarks had one host, so only a test shows it |
| Session tickets | Taken. Four of five handshakes are resumed, at a tenth of the cost. One run without them was no slower to restart, within the noise, and its readers' first start took 106 s, against 39 to 108 |
| Tickets that survive a restart | Not built. A client uses up a ticket at each attempt, also at one that it abandons, so none would be left when the node serves |
| Keep a socket whose call has timed out, for the next call | Taken for nodes, in `UnfinishedDials`, so it holds for every caller. A client's next attempt goes elsewhere, and the handshake would be for nobody |
| More backoff in our client | Not built. While they wait in the queue, clients' own timeouts keep them to 1.4 sockets a second each |
| Read keys without Bouncy Castle | Taken. Making the server's context took 1.4 s of processor time, and 0.3 without it |
| [Join with the newest mark first](alternatives/join-with-newest-mark.patch) | It saves five round trips of each start. It moves every seeded test, and only a dozen classes were rerun. `SlowNodeTest.theLeadDoesNotCircleWhenEveryLinkIsCapped` failed once with it, on an earlier commit, which was not traced |

One wrong guess was the benchmark's own. With clients and nodes in one session, a node took 11 s to start. Linux shares processors out by session, so each process now has its own.

## What it costs

- In a crowd, a starting node lets most clients time out, where it told them why.
- A handshake changes threads four times. That was not timed.
- A client that offers the nodes' protocol gets into their queue. Lines by host limit the harm, and do not end it.
- A resumed session checks the end of the client's own certificate, and revocations. It does not check the rest of the chain again, as an open connection does not.

## What stands in the way

- **A publisher waits among the readers.** Their signatures take 5.6 s at the least, and that is about how late it is. Nothing in a first record says who publishes. Our own client could say so with ALPN, at the price of a second TLS context.
- **Cold JVMs.** On full processors the compiler takes more than the handshakes, and [a voter's restart](bugs/restarted-voter-is-slow-on-full-cores.md) is slow for the same reason.
- **Readers open many connections.** 2,000 readers over HTTP made their nodes open about 450 a second to each other, also when all were served. That was not traced.
- **With thousands of hosts,** all lines are equally short, and a probe of a node that has not joined gets through only by chance.
- **At the limit on connections,** waiting clients are closed so that the port keeps accepting. Sockets that send nothing at all still hold it up, at 64 a second.
