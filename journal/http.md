# How does a program without a client publish and read?

Only Java had atomic batches across topics, and conditions. Each node now serves [both over HTTP](../docs/http.md), as a thin layer over a Java client inside it.

## Safe retries

A retry may come through another node, after the first has crashed, or while the first attempt is still on its way. Only the last of these options was built.

| Option | Why not, or its cost |
| --- | --- |
| A table of keys in the node | It fails in just the cases that retries are for |
| A mark in the message, and a search of the log | An earlier attempt can be ordered after the search |
| A new table of keys in the shards | One commit for a request, but a second copy of what names do: fencing, expiry, checkpoints and recovery |
| A temporary name for each key | Opening it fences the earlier attempt and gives its outcome, and its note holds the request's digest. Four commits, and a name for a day |

A name for each request would fill `shard.names` and shut out named publishers, so keys stop at half of it. A sender's sequence is the name's term, which
already restarts the count and fences lower ones. So a busy sender needs one name in all.

Conditions have no publisher. But there the search is safe: once a condition has failed, no attempt with it can be ordered, and a stored one is the key's first message from that position on.

## Slow readers

The first design closed a reader that stood still for 2 s while others waited for memory. On a node of 1 GiB, with batches of 4 MB, one batch fills the share for reads.
So stalled readers were found one after another: behind twelve of them, a healthy reader got nothing in 12 s. A reader that a quota held back was never closed at all.
Now a reader that has not polled for 50 ms gives up what it has read ahead, if anyone waits, and fetches it again later. Only unread lines still cost a connection.

## The rest

- **Browsers.** Requiring a JSON content type would stop forms, but also `curl -d`, and not a page that points its own name at the node. Browsers put `Origin` on every POST, so that is refused instead.
- **Bodies** take memory as they arrive. Taking their declared size would let a few idle sockets fill the share. The price is a 503 where a queue could have waited.
- **Quotas** are charged before the body is read, or a user that is held back would hold everyone's memory.
- **One thread.** An admitted connection leaves the loop that greets other nodes, where parsing 8 MiB would delay them.

## Runs

`bench/http` posts batches of 64 through one of three nodes, with f = 1, and reads every message back. On a busy shared machine, with `--rate 100000`, it kept that rate with values of
100 bytes (p50 6.8 ms, p99 25 ms) and of 1 KiB (8.1 and 25 ms). In three more runs with 1 KiB it fell behind during the 8 s of warm-up and was still catching up, at 107,000 to 139,000 a second,
with p99s of 0.3, 1.0 and 1.7 s. Without a rate it took 265,000 a second of 100 bytes.

`weft-testing/limits --minutes 3` passed with 877 MiB resident at most. Beside the stalled and the largest bodies, 22% of its small posts failed, some of them at the killed node.
So one user can use up the share for requests. Jazzer found nothing in 2.3 million bodies.

## An independent test

On real nodes, shortly after bef157af.

| Run | Result |
| --- | --- |
| Three nodes, twice 200 s of kills, pauses, reshards and restarts of all, once with trims. Retries raced through all nodes, with timeouts from 4 ms | No violation in 7,741 batches with keys, 5,711 met conditions, 6,036 conflicts, 4,513 reads by key, or a follower |
| The three recipes through the same faults, with two workers that fenced each other | No wrong answer. On that overloaded machine some calls timed out, which ends a publisher |
| Awkward input, rights, quotas, a revoked token | The faults below |
| The first run again at 19c1c9c5, after the fixes | No violation in 150 s. An attempt before it was not checked: a paused node stopped in good order, probably on a signal from its shell |

- A repeated condition got 409 once compaction had dropped its first attempt, so its sender would have applied it twice. A rival's win is now confirmed in the log itself, which is a scan. If that is trimmed, the answer is 504.
- In a topic that was created again, each conflict at position 0 with a key got 504, since the search began among hidden messages. It now begins at the topic's origin.
- A conditional message with the lowest timestamp got the node's time. Fixed.
- For 10 s after a deletion, a request could create the topic again outside its user's quota. [Fixed](bugs/publishing/deleted-topic-created-again-wrongly.md).

## Rare cases, as of 0.6

With `insecure=true`, a page that points its own host name at a node can still read. Quotas count bytes of JSON. Messages that are published without a session, a key or a condition through one node share one `publisher`.

A 410 also has a `position`. That is the next kept message, or the end of the loss if that comes first, and may lead to a further 410. After dropped tombstones the reader must begin again, so it is 0 or -2, and `from=-2` is another way to write `from=start`.
A bookmark carries the losses that its read has accepted only if they fit in 2,048 characters. If [compaction](../docs/retention.md#compaction) overtakes a read that has sent its `Weft-End`, a key's only message may be in the next page. A read with `count` goes further instead, so that no live key is missing.

HTTP/1.0, which some proxies speak by default, cannot show that a stream was cut short. So such a read is gathered and sent with its length. One over 8 MiB, or over a quarter of [`http_lines`](../docs/memory.md), is refused.
That does not apply with `bookmark=true`, whose last line marks the end, or with `follow=true`.

An `Idempotency-Key` takes one of `shard.names`, and each user has keys of its own. New keys are refused once half of the names are in use, but may have a twentieth whatever else is. A request with a key waits for four commits instead of one.
The key of a condition takes no name, and may be used for other batches too. An attempt in a topic that has since been deleted is recognized until the log trims it. Then, until that part of the log is `name.expiry` old, a condition that reaches into it gets 504, with the `position` to name for a new request.

While others post to a node too, about 2 MiB of one user's POSTs are stored at a time, and the rest wait for up to 30 s.

A member's stream ends with `unavailable` if its node cannot reach the group for 30 s, or is told to stop. Receipts from before the last 32 moves of a member's keys get 409. Off Linux, a member whose machine stops answering is treated as one behind a proxy.

## Parsing beside the loop

One thread served all of a node's requests, and was full at about 200 MB/s. Parsing was its largest part, and needs nothing that the requests share.
So bodies of 4 KiB or more are now parsed by up to four other threads, and ASCII text is copied once less. A node of 1 GiB has one such thread.

| `bench/http --processes 16`, single runs of 3 s on 32 vCPUs | Before | After |
| --- | --- | --- |
| 100 bytes in batches of 640, on one machine | 804,000/s | 1,063,000/s |
| 1 KiB in batches of 64, on two machines, so only a hint | 230,000/s | 279,000/s |

The two changes were not timed apart. The loop is still 64 to 79% busy: 25 to 44% of that is the kernel, about a sixth builds batches, and the rest is spread thinly.
Several loops would be the next step. They were not built, since a user with connections on all of them would get several shares.
