# Conditions on a key

## The problem

Programs choose one order to decide things on it: "assign this load unless somebody has". Without a condition, each had to store every attempt and read back who won,
or misuse publishers' names as versions. The aim was a linearizable compare-and-set at 100,000 appends a second within a p99 of 20 ms, over ten million keys, at no cost to other publishers.
[The internals](../docs/internals/conditions.md) describe the result.

## How a repeat gets its first outcome

The first two options were only reasoned about.

| Option | Verdict |
| --- | --- |
| Each call is a small publisher, whose outcome the shard commits and keeps | The plan. At 100,000 calls a second and a timeout of 30 s that is 3 million outcomes in checkpoints, or a second message to confirm each. A copy that is later than the expiry still needs another rule |
| Each client opens a publisher in every bucket that it uses | 1,024 identities for a client, and one slow call holds up other keys |
| The shard remembers no call | Chosen |

A failed condition fails for good, so a second copy can do no harm. It can only be told of a conflict with its own first copy. The client knows when that is possible, and then looks for itself in the log.
So slices, checkpoints and the root gain nothing, and the work is in the rare case.

It has three costs. A call needs the right to read. A timeout is an unknown outcome, since there is no identity under which to give up. And a position past the log's end must be refused,
or two copies could both pass: the client checks that, with one more round trip when the position is newer than all that it has seen.

The client's own count of copies is not enough. A broker sends its descriptors again to a new owner, unasked, so it now says when it has.

## What a new owner knows

The plan was that a new owner knows nothing, and that clients ask the archive about older conditions. We guessed that those would be rare. They are not: "this key must be new" and
"the key's version is still this" both name old positions, so after a takeover most such calls lie below the floor.

`weft bench conditions --rate 50000 --warmup 2 --seconds 4 --since version` on five nodes, with `weft admin reshard 3` after 4 s. The host was short of processors, as below.

| Design | p99 in three runs |
| --- | --- |
| Clients scan or read by key, whichever seems cheaper (a6c88a59) | 0.9 s (the reshard may have come too late), unfinished after 15 s, 7.8 s |
| The owner loads its keys, and clients scan only the last seconds (6e85cd8a) | Unfinished, 6.7 s, 2.9 s |

These runs do not prove a gain. Loading stays because the slow time then ends: without it, every first use of a key is slow for as long as the owner lasts.

Loading at first gained nothing on a busy machine: 11 s before, 5 to 14 s after, at 20,000 calls a second. Readers that catch up share a background budget, and the clients were still scanning the whole topic.
We took that for the cause, and they now scan only the last seconds. That gave 6 to 8 s there, which is within its noise.

**This is the weak point.** Loading takes as long as reading the topic, or as much of it as fills the table. Calls that name a reader's position do not need it: through a reshard at 20,000 a second, their p99 was 15 ms and the longest 174 ms.
Not built: key hashes in the slices, for a standby to follow. They would add 16 bytes to about 24, and know only what came after the standby began.

## The table

One floor for a shard would rise with its first forgotten key. A floor for each set of 16 costs half a byte for a key, and stays at 0 until that set overflows.
Each bucket has a table of its own, because doubling one large array would stop the root's loop, on which the shards usually run.

## Speed

Five nodes and the clients on one 32-core AMD EPYC, with `weft bench conditions --rate 140000`: 10 s with `--since version` after a warm-up of 12 s, and then 5 s with the reader's position.
Other tenants of the host took processor time, and the tail follows that. The two commits decide these calls in the same way. No run that finished had a violation.

| Commit | Processor seconds lost in about a minute | Version: appends a second, p50 / p99 ms | Reader |
| --- | --- | --- | --- |
| 6e85cd8a | 1,042 | Unfinished | Unfinished |
| a6c88a59 | 662 | Unfinished | Unfinished |
| a6c88a59 | 168 | 95,226, 16 / 87 | 92,836, 28 / 104 |
| 6e85cd8a | 152 | 96,588, 14 / 101 | 96,607, 13 / 117 |
| a6c88a59 | 83 | 97,101, 12 / 63 | 101,655, 7.6 / 26 |
| 6e85cd8a | 33 | 102,713, 6.7 / 22 | 104,204, 5.8 / 18 |

The runs used 1.1 million of the ten million keys, for which the tables took 82 MB. They double at their first overflow, so below their bound they are about a third full.

Each call woke the client's loop, and left in a frame of its own. Collecting calls as publishers do took that loop from 0.72 to 0.50 cores at 70,000 calls a second, in one run each on a busy machine.

Then, on a quiet host, e61f0f6c took turns with the same commit plus only the changes for conditions. Both ran `bench/point --rates 300000,0 --prime-rate 300000 --prime 8 --seconds 4 --warmup 1`,
and the second also `weft bench conditions --rate 140000 --warmup 16 --seconds 8 --since version`.

| Three runs each | Without conditions | With them |
| --- | --- | --- |
| The main job's p99 at 300,000 a second, ms | 15.0, 10.5, 11.0 | 9.8, 11.1, 11.6 |
| Its peak, in thousands a second | 639, 909, 928 | 918, 849, 921 |
| Conditional appends a second, beside 35,000 conflicts | | 104,486, 104,044, 105,488 |
| Their p50 / p99, ms | | 5.3 / 17.0, 5.7 / 17.6, 4.8 / 16.6 |

These short runs used 780,000 keys, and never filled the tables. Full tables are checked only in the simulator, and have not been timed.

## Checks

| Check | Result |
| --- | --- |
| `weft-testing/simulate --conditions 0 600`, at 6e85cd8a | No violation in 706,389 ordered calls and 972,452 conflicts. 4,282 were lost and 7,089 unknown. A quarter of the seeds have timeouts of about a second or less, and clients crash |
| `ProcessFaultsTest.contendedConditionsAreLinearizable` | Three real nodes through a kill, a pause, a partition, cut clients and four reshards: no violation, and no call lost or unknown |
| `spec/check conditions.pml` | Holds in 458,168 states. Each of nine guards breaks it when removed |
| Four mutations of the code | Each fails `ConditionsTest`. Without the broker's report of a repeat, only one of its eight seeds does, so a named test covers that too |

The simulator found no fault in the first version.

## A topic that is created again

Shards know nothing of deletions, so the client raises a condition to the topic's origin, which it remembers for 2 s. In that time it reported conflicts with the
earlier topic's keys, or lost calls as too old. Telling the shards through the view would only shorten that time. So a conflict now waits for a record of the topic
that was asked for after its call began. All calls of a client share one such question, and ordered calls wait for none. The speeds above are from before this.

## Takeovers under load

`weft bench conditions --size 20 --since version` ran for 150 to 160 s on three nodes with heaps of 400 MB, through a kill, a pause, a reshard and a restart of all, about 20 s apart.
The machine had a load of 130 to 200 on 32 cores, so the times are only hints. No run had a violation.

| Code | Calls a second | Failed calls |
| --- | --- | --- |
| 19c1c9c5 | 15,000 | 455,175 |
| 19c1c9c5 | 3,000 | 8,218 |
| Shortly before | 3,000 | 44,436 |

At 3,000 a second the slowest calls ran into their 30 s. In the last run, shards answered `BELOW_FLOOR` for about 20 s after each takeover, with a topic of only 200,000 to 330,000 messages.
They did so up to 12,000 times a second, since waiting calls ask again, and the appends meanwhile fell by half or more at first.

## Loading outside the budget

The background budget was one cause. In the simulator, with 30 MB in the topic and a reshard, the longest call took 2,060 ms, and 303 ms once only the loader's fetches were unpaced.

Then two clusters of three real nodes ran side by side, with `weft bench conditions --rate 3000 --size 20 --since version --warmup 2 --seconds 125` and reshards after about 90 and 110 s.
The machine was shared, so the times are hints.

| Nodes | Paced: p99 / longest, s | Unpaced |
| --- | --- | --- |
| With the quick compiler only, at a load of 11 to 26 | 10.2 / 10.9 | 3.1 / 4.0 |
| With both compilers, at a load of about 50 | 5.2 / 8.0 | 5.0 / 7.8 |

No call failed. The second pair shows no gain, so the budget is not the only limit. We guess at processor time, but did not trace it.
A node loads for one shard at a time, each passes over the topic, and a waiting call asks again only after half as long as it has waited.
The clients' repeats and reads by key are unchanged, and their share was not measured.

## What else slowed the loading

The guess was wrong. Within seconds a conditional topic is in the archive, whose server paced the loader by a budget of its own. The simulated test had resharded before that.

Three real nodes ran `weft bench conditions --rate 10000 --since version --warmup 8`, with `weft admin reshard 3` at 300,000 to 400,000 messages.
The machine had a load of 25 to 70 on 32 cores, so the times are hints. Each step is on top of the last, and each figure is one run's longest call, in seconds.

| Step | Values of 100 bytes | Of 1,000 |
| --- | --- | --- |
| Before | 4.9 | 34.6 with 14,361 failed calls, 28.7 |
| The archive does not pace it | 3.8 | |
| A node's shards share one read, which runs ahead of them | 2.5, and 6.1 for 960,000 messages | 8.0, 8.7 |
| Blocks without values | | 3.2, 2.7 |
| Few repeats, and answers of about 50 ms | 11.6 | 3.8, 2.2 |
| Answers of about 150 ms | 1.8 | |

In the run of 11.6 s the shards moved twice more, for a reason that was not traced. Small answers may have added to it: where a request itself takes over 50 ms, they stay small. So the bound was raised.

The last two steps came from the simulator, with 2,000 calls a second and links of 2 MiB a second. With 5,000 messages, fewer repeats took the longest call from 1.3 to 0.9 s.
With 100,000, calls timed out: an answer held the link for a second, the shards moved, and the loading began again, five times in 14 s. With bounded answers it took 11 s, and in six seeds no shard moved again.

Reasoned about, and not built: pages of key hashes and positions, which would save the loader's hashing but need their own rules for floors and trims; and reading many keys in one request, which for versions
reads a block for each key. Both still grow with the topic.

## Speed with the question about deletions

Five nodes on a quiet 32-core AMD EPYC with JDK 25, with blocks without values: `weft bench conditions --rate 140000 --warmup 16 --seconds 8 --since version`. No call failed, and there was no violation.

| Appends a second | p50 / p99, ms |
| --- | --- |
| 104,039 | 5.8 / 22.4 |
| 105,244 | 5.2 / 15.3 |
| 106,276 | 4.7 / 14.0 |

The first run misses the aim of 20 ms. Why was not traced.

## Deleted topics, as of 0.6

Shards know nothing of deleted topics. So after a conflict the client also checks whether the message belongs to an earlier topic of the same name, and if so tries again from this topic's first position.
