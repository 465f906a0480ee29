# How is one user held to a rate in the whole cluster?

## The problem

On a shared cluster one user's flood took another's median from 27 to 162 ms, pushed its unread messages out of the log in 40 s, and used up `topics.max`
in under a second. [Credit](credit.md) already shared a full lane by user, but a full lane is slow for all, and all of Kafka's users counted as one.
[The manual](../docs/quotas.md) has the rules.

## Where the rate is kept

| Option | Verdict |
| --- | --- |
| The quota divided by the number of brokers | Not built. A publisher uses a handful of brokers, so among 1,000 it would get a hundredth of its quota |
| The quota for each broker, as in Kafka | Not built. It says nothing of how fast the log fills |
| At the shards, which see every descriptor | Not built. The bytes have been uploaded and stored by then |
| Shares in the view | Not built. Every node would hear of every user's share several times a second |
| The root's leader divides it by demand, from reports | Chosen. Only nodes with busy users who have quotas report, and a report costs constant time for each such user |

Two choices came before any run. A node reports a debt only as it pays it off: a large batch would otherwise be paid for twice, in the node's bucket and
in the leader's balance. And a lane charges a batch when it calls it, or a bucket with one byte left would call all of a user's connections.

## What each step gained

Simulated, one seed, each on top of the last. Figures are shares of the quota when ten times that is offered. The second column is `ShareServerTest`,
where all nodes have a trickle and the flood moves to another node every 20 s.

| Step | 100 publishers on 24 brokers | One flooded node of 1,000 |
| --- | --- | --- |
| Shares by use, a balance, and a quarter of the quota for a node that wakes | 0.83 | 0.90 |
| An idle node gets the quota over the members, and asks at once when that is spent. None gets much more than is free. Being short counts by its time | 1.00 | 0.81 |
| A short node asks for the quota over the short nodes, not over all | 1.00 | 0.93 |

The first miss was most likely a burst: 24 brokers woke with six quotas between them, and the balance took that back. The second was a slow climb from a thousandth.
With 30 or all 1,000 nodes flooded it gives 1.00 and 1.01, from 1,033 reports a second. That test has no network: a quota was not run on 1,000 whole nodes.
Over four seeds the floods of `UserQuotaTest` get 0.97 to 1.04. On 6 and 24 brokers the other user's p99 is 0.8 to 1.3 times its usual.

**What a quota admits still costs the others.** On three brokers with links of 8 MB/s, a flood under a quota of 2 MB/s first gave 1.2 to 1.4 times, and after unrelated changes 1.5 to 1.7.
A user without a quota who offered just 2 MB/s gave 1.3 to 1.8. So the test now compares that flood with such a user, which gives 1.0 to 1.3. With a quota of 1 MB/s, against no load, it gives 1.2 to 1.5.
Buckets an eighth as deep cut the first quarter second's burst from 2.6 quotas to 1.8, with no clear change of the p99. Keeping such users off the preferred brokers gained nothing. Neither was kept.

**Reads.** Holding fetches at the replicas kept the bytes on the wire at 1.01 to 1.04 of the quota. But the application got 0.21 to 0.68 of it in the first minute, with stalls
of up to 27 s, since a reader fetches megabytes ahead and out of order. So a user with a `read.rate` is now planned onto a subscription, and gets 0.93 to 0.99, or 0.97 to 1.00 since pieces are cut to its turn.
Replicas still count and hold fetches, for a reader that has an older plan.

**Kafka's users without quotas.** Brokers see a listener as one client, whose partitions take turns. A client for each user would have multiplied connections, so the listener
shares a window of bytes under way instead.

| The window | Result |
| --- | --- |
| Four quickest answers for each user, forgotten by a quarter each second | A standing queue passed for distance. 8 connections got a quarter of what 200 did, and on real processes 4 clients got 160 MB/s beside 213 for 48 |
| The queue is drained to measure it | Equal, but 0.61 on a cluster that is 200 ms away |
| One window for all users, of which each gets an even part | Within 10% in both. On real processes 406 and 409 MB/s |

**A file under a low quota.** `weft publish` of 20 MB at 500 kB/s reported a quarter of its lines lost, since they timed out in its buffer. It now keeps only
a few seconds' worth under way. The Java client does not: its caller chooses `bufferBytes`.

## On real processes

`bench/quotas --data /dev/shm --cases flood --seconds 5`: three nodes with TLS on an idle machine of 32 cores, a quota of 5 MB/s, three runs.
Shares count values only, and the quota counts their headers too. The usual p99 is the mean of the runs before and after.

| Client | Share of the quota | The other's p99 before, during and after, ms | Times the usual |
| --- | --- | --- | --- |
| Weft's | 0.97, 0.97, 0.97 | 6.1, 5.4, 3.4; 6.3, 6.2, 3.1; 5.3, 4.5, 3.1 | 1.15, 1.32, 1.06 |
| Kafka's | 0.99, 1.00, 0.99 | 7.0, 6.6, 5.4; 7.2, 6.7, 5.4; 6.8, 6.2, 5.2 | 1.07, 1.07, 1.02 |

The nodes were still warming up in the first row: against the run after alone it is 1.5 to 2.0. The script now warms them for longer. The two seconds in which the flood's twenty clients
start and connect are left out. In the first of them the other's p99 was 10 to 25 ms, and with Kafka's 41 to 63.

With the longer warm-up, Weft's client got 0.97 of its quota in three runs. The other's p99 was 4.0, 3.3, 3.9; 3.5, 3.6, 3.4; and 3.6, 3.9, 3.5 ms, which is 0.86, 1.04 and 1.10 times its usual.
In the flood's first second it was 11 to 13 ms. Kafka's client was not run again.

The main job without users, at 400,000 a second, took 15.3, 16.0 and 15.5 CPU seconds for a GB, and before the change 19.7, 16.4 and 15.8.
It sent 1.53, 1.52 and 1.54 million packets, and before 1.13, 1.47 and 1.54. The first run before was disturbed.

One run each on a busy machine: four readers got 0.97 of a `read.rate`, and Kafka's 0.99. kcat took 20.2 s for 10 MB at 500 kB/s. Without quotas, 4 of Weft's clients got 767 MB/s beside 761 for 48.
The other's p99 beside a flood was once 14 times its usual there, at a load average of about 100, and once 0.95.

## What it costs, and what is open

- Without quotas a flood still fills the log. Slowing publishers to save unread messages would let one stopped group stop everyone. A topic with a retention of its own is safe.
- A Kafka user beside one of Weft's, both flat out, got 0.41 and 0.48 of the other's rate. Whether the listener's threads or its credit was the limit is not known.
- A `read.rate` costs its user's bytes a second link, and the tail that readers of one client share.
- Without a `read.rate`, reads are not shared by user.

## An independent test

Three real nodes with TLS, at 41ef3f09. Both kinds of client shared one quota through a killed leader, a paused one and a cold start. They got 1.12 to 1.20 of it in windows of 15 s, where
one Kafka batch is up to 0.2, and every message was read once and in order. It found three faults.

**A lasting flood by Kafka's clients collapsed.** With default buffers, 20 Java producers under 500 kB/s got 0.95, then 0.47 after 40 s, and 0.05 after 100 s. Ten of librdkafka fell to 0.2.
Each request timed out before its turn, and was still charged. A close cannot be seen behind unread bytes. Serving the newest first would starve some producers, and a refusal needs the whole request.
So a request that is about to time out at its turn is dropped with its connection, unless it has `acks=0`. That gives 0.94 to 1.05 for two minutes, and librdkafka 0.89 to 1.13 for three.
After two minutes Java's own `delivery.timeout.ms` expires records under way, and it counts only 0.26 as acknowledged. That remains.

**`weft publish` reported lines lost at 10 and 30 kB/s.** Its window began at 512 KiB, in full batches. Both now start small. Lines of 900 kB at 50 kB/s timed out too, which that does not cure.

**With `topics=0`, a user's message was acknowledged if the cluster had no topic yet.** The root refuses by listing every topic, and an empty list meant that all fit. It now says so in a field.

A Kafka producer that is out of topics only times out, since its topic is unknown.

## Rare cases, as of 0.6

A Kafka connection's turn is for up to five requests. They are answered at once, and it is told to pause until they are paid for, so a raised quota takes hold after that pause.
A request that has waited for nearly its whole timeout is not stored, and its connection is closed, so the client sends it again.

A node's very last connections, a sixteenth and at most 32, are for admins. Nodes' certificates have no quota, nor has anyone on a cluster without security. With more than 256 nodes that have busy users, the period of their reports grows, so that the leader gets about 1,000 reports a second at most. While there is no leader, the last shares hold.

- A user that has been below its quota can be ahead of it by about a second's worth, plus one batch or fetch at each node. A Kafka producer can owe ten requests on each connection.
- A lane [calls](../docs/internals/credit.md) a user's connections only while its bucket has something left. Meanwhile they do not count as waiting, so others keep their credit ahead.
- A user with a `read.rate` reads by [subscription](../docs/internals/relays.md#subscriptions), which is in order, and crosses one more link.
- Requests and groups have no limit for each user.
