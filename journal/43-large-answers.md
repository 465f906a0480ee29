# Bounding answers

## Problem

A request of 13 bytes can ask for an answer of megabytes: `ListTopics`, `ListGroups`, `ListUsers` or `DescribeGroup`. A node
passed up to 16,384 requests on at once, so the shard or the root built that many answers for a connection between nodes,
which has no bound. And each client connection could leave 64 MiB unread, checked only at the end of a turn.

`LargeAnswersTest` sends 30,000 such requests to three nodes with 256 MiB each, and reads nothing. Before 36247d2 the
cluster then answered nobody.

## Options

Only the last two were built.

| Option | Verdict |
| --- | --- |
| Refuse a large reply while its connection is not writable | One line for every service. But the answer is still built, on the root's loop, and a shard keeps it on the heap until a commit |
| Stop reading from a client that has a backlog | Does not bound what one read has already brought, and Netty reads a socket to its end once the peer has closed |
| Pages | Changes four requests, and many small answers at once are the same problem |
| **A turnstile for each kind, on the node that is asked** | One list and eight descriptions at a time. Nothing further on ever sees more |
| **One budget for all that clients have not read** | Also covers streams, which under TLS are memory and not file ranges |

A budget that is simply spent would let a few deaf clients shut everyone out for good. So only what the socket refuses is
charged, and above half of the budget a backlog that stands still for a second is dropped.

## Costs

- Descriptions for a shard that is down hold their places for up to 2 s, and those for other shards wait behind them.
- Under that much pressure, a reader that has paused for a second loses its connection and must make another.
- A shard or the root can still hold one turnstile's worth for each node of the cluster.
