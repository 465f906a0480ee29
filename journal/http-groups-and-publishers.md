# How do publishers and members live behind HTTP?

Outside Java no client had both the one order and groups. HTTP kept send order only with one request in flight, which gave 88 to 138 messages a second,
and Python's Kafka client swapped 4% of pairs across topics, and 54% when a node was killed. [The manual](../docs/http.md) has the protocol.

## Publishers

Requests of one publisher overlap, go to any node and are repeated. Only the last option was built.

| Option | Why not, or its cost |
| --- | --- |
| One node holds a Java publisher for the session, and the others forward to it | Each body crosses the network twice. When that node dies, another must open the name again, and cannot do that without fencing a true successor |
| The client opens the name again after each failure | The same: a paused process would fence its successor |
| Each node sends the batch straight to a broker, under the session's identity and the client's sequence | The shard already holds early batches and knows repeats. No node keeps anything. It needs three small changes, below |

- **Nobody can confirm outcomes.** No node knows which answers the client has had. A window in messages fails both ways: 8,192 batches of one message fill the shard's table, and one batch may have 65,536.
  A parameter for it would be one more thing for a client to get wrong. So the shard keeps the last 1,024 outcomes of such an identity, and 16 once its bucket is half full.
- **Other bytes at a used sequence.** A digest in each outcome would change slices and checkpoints, for every publisher. A repeat is read back from the log instead, so only repeats pay.
  If the batch has been trimmed, the answer is 410 with its position, since 200 would claim a comparison that was not made.
- **Which copy won?** Reports name a batch by publisher and sequence. Two rivals through one node could then both be told "ordered". So each has a ticket in the field of the confirmed mark, and the report has that.

The audit found that a client which repeated an open fenced itself: the node went on with the attempt that the client had given up. Its publishers got 76 acknowledgements in a whole run.
Now an `Idempotency-Key` becomes the open's nonce, and a node replaces only an identity that it saw while the client still waited. A request to delete a name was dropped for the same reason: a late one would lose a count.

Readers see a publisher's identity, so a session is no secret. A node asks the shard once whether the identity is the caller's. It asks as that user, over its connection to itself.
Opens and joins go the same way, so ownership, rights and shares of limits are checked by the code that checks them for Java.

## Groups

| Option | Why not, or its cost |
| --- | --- |
| A receipt that holds all that a commit needs, so that any node stores it | It would need each slot's floor and the marks of accepted losses on every line, and commits could overtake a release |
| The receipt names the stream's node, and other nodes forward the commit | One more hop. The member is an unchanged Java reader, so fences, passes and losses are written once |

A reader gives up slots at the start of a poll. So the node stops polling when slots are revoked, until the client has committed. That needs no timer: the shard's own ends the wait.
The member's other slots stand still for that one commit, as in Java, whose reader starts its subscription afresh anyway.

The node polls on while the client may be far behind in the stream. Three things followed from that.

- A Java member's commit is refused until it has polled and heard of a loss. So a receipt from before a `lost` notice gets 409, although the reader would count it for the other slots.
- An evicted or hung member would join again at the node's next poll, and take keys that nobody reads. It stays out until a receipt comes back.
- The first version sought past deleted messages at once. A commit of the last message before them then passed the loss too, though the client had not read the notice. The product simulation found that in its ninth seed. Now the seek waits until all before it is committed.

A heartbeat line on a plain `follow` would break each program that takes every line for a message. Such a stream gets a space, and lines only if it asks.

## Runs

A script that [the clients](thin-clients.md) have since replaced had one Python publisher of single messages of 200 bytes to two topics, in batches of 500 through three nodes with f = 1, and a group of three that reads them.
With all seven processes on four cores of a busy machine, it got 60,000 messages a second, with a p50 of 65 ms and a p99 of 192 ms for 16 batches in flight. Each message was in its place, and came once.

A member's machine that fails closes no connection. `TCP_USER_TIMEOUT` would also end a slow reader whose window is shut, so the node asks the kernel whether its heartbeats go unanswered.
Only a run in a network namespace can show that, so no test in the suite does.
