# How do Kafka's transactions fit positions at the commit?

## The problem

Streams' and Flink's exactly-once modes, and any producer with a `transactional.id`, were refused. [Weft's own transactions](transactions.md) had the mechanism, but Kafka's protocol differs in four ways.

- A producer writes through several listeners, with a sequence for each partition.
- An abort ends no epoch, and no request names its transaction.
- `EndTxn` names neither the batches nor the groups.
- A group's members are known only to a listener.

## Where the state lives

| Option | Why not |
| --- | --- |
| A coordinator in one listener, as for groups | A takeover, a fence and a second copy of what the shard decides anyway |
| A row for each connection | Nothing in a descriptor could carry Kafka's sequence, so a retry through another listener would be staged twice |
| A row for each partition and transaction | An open, and so one more commit, before each transaction's first batch |
| **A row for each partition and epoch, and all else in the shard** | Chosen. A listener keeps only what it has told each connection |

The offset in a send's answer needs the number of records that the transaction has in that partition. The connection that carries batches never sees an `EndTxn`, so the shard puts that number in the value of `STAGED`.
The partition's end is asked while the batch is being staged, so it adds no wait.

## Late requests

This is the design of 0.6. [Release 0.7 replaced most of it](kafka-late-requests.md).

With librdkafka on Kafka 4.4, a delayed `EndTxn` committed half of the next transaction. Kafka's fix needs new Java clients. Here a request acts under the number that its connection was told, and is otherwise refused once.

That would refuse every `TxnOffsetCommit`, since a group's coordinator hears of no beginning. So the shard remembers the connection that brought the last offsets. It can be late only if the client has left it, and then has either repeated the request elsewhere or aborted.

For batches, one count of aborts for each connection was the first idea. A refusal for one partition would then have admitted a late batch for another, so each stream has its own.

kafkajs gives a failed batch's sequence to the next one. Acknowledging that as a repeat would commit a transaction without those records. A repeat of kafkajs is therefore acknowledged only on the same connection and with the same digest.
Refusing all repeats was not enough: when one partition of a send is refused once, kafkajs repeats the others too, and every transaction after an abort would have failed.

**A wrong guess:** that `AddPartitionsToTxn` need store nothing. Three of the simulation's first six seeds had a producer give up its first batch and abort through another listener. The shard saw no open transaction, took that for an abort after the last commit, and refused it, which ends a producer.
Accepting such aborts would tell a client that aborts after an unanswered commit that it had succeeded. So the beginning is stored, except for Java's client, which throws before it sends such an abort.
A delayed beginning [hid that conflict](bugs/kafka-late-beginning-hides-commit.md) until it too acted under a number. A delayed opening [needed the same](bugs/kafka-late-opening-fences-own-producer.md).

## Offsets

| Option | Why not |
| --- | --- |
| Enlist the group, and then have it hold the offsets | Two commits in a row |
| Read the transaction's number, and do both at once | A deposed shard can name the last transaction, which is committed. The group would apply the next one's offsets |
| Confirm the shard with the root first | That check rests 50 ms between rounds |
| **Both at once, joined by a random ticket** | Chosen. Offsets that the commit does not name are dropped |

A Streams member that froze between its offsets and its commit made counts go 15, 11, 12 behind a proxy. So the roster of a new generation waits in the group's shard for what is pending, and has it aborted after a second.
Holding back only the partitions that move would need the assignments, which the coordinator does not parse.

## Forgotten ids

Flink uses a new id for each task and checkpoint, and repeats a commit from any checkpoint that it restores. Ids with at most one transaction are forgotten first, and one number in each bucket says which forgotten ids are in doubt.
Granting those of an earlier history that the backup has would be possible, but a producer that made several transactions in one epoch cannot be told from Flink. So a new history refuses them all.

## Many small batches

A transaction's entries go into one slice and into each checkpoint, so it may have 32,768 batches. A producer with no `linger.ms` makes thousands a second.

| Option | Result |
| --- | --- |
| Pages of entries, stored as slices and granted together | Not built. The root would have to grant several slices as one, and checkpoints to keep stored slices alive |
| A higher limit | Not tried. Each entry takes 56 bytes in every checkpoint of its bucket |
| **Answer small batches later as their number grows** | Chosen. Flink, at 2,500 keyed records a second for each task over 100 partitions, had made 14,600 batches after 14 s, and 18,100 after 59 s |

That producer would reach the limit after about four minutes, so pages are still the real fix. A producer that sends one batch at a time gains nothing by waiting, and is not slowed.

## Real programs

All ran against three nodes with f = 1.

| Program | Faults | Result |
| --- | --- | --- |
| Kafka's copier, with random aborts | It and a node each killed, and paused for 8 s | 16,500 records, once each and in order |
| Streams 4.4 with `exactly_once_v2`, two instances | The same | 50,000 exact counts |
| Flink 2.0's sink, with each naming strategy | Six restores, two nodes killed and two paused | 100,000 records, once each |
| librdkafka's tests 0103 and 0129 | None | 7 of 9. One expects a marker, and one the offsets of uncommitted records |
| kafkajs's tests of transactions | None | 14 of 16. One counts a marker, and one reads aborted records |

## Speed

`weft bench transactions --kafka` copies ten messages and commits for a group in each transaction, with Java's client 4.4. Both systems had three nodes and the client on the same four cores of a busy machine, with one disk, and ran in turn.
Kafka 4.4 had `log.flush.interval.messages=1`, no linger in its group coordinator, and a pause of 1 ms before it tries to add a partition again. The figures show proportions, and no more.

| Workers | Kafka: commits a second | Median, ms | Weft: commits a second | Median, ms |
| --- | --- | --- | --- | --- |
| 1 | 19, 17, 17 | 50, 52, 54 | 48, 51, 54 | 19, 19, 17 |
| 16 | 42, 52, 63 | 338, 292, 240 | 299, 342, 400 | 51, 44, 39 |
| 16, with `retry.backoff.ms` at its default | 63, 85, 78 | 234, 184, 195 | 519, 497, 455 | 29, 31, 34 |

**A wrong first reading:** one worker took 135 to 187 ms on Kafka, which looked like the cost of its syncs. Unsynced it still took 120 ms. Most of that went with the client's pause of 100 ms before a retry, so the benchmark sets it to 1 ms.
With 16 workers both systems were short of processor time, and Kafka's rate was still rising. The row of one worker is the safer comparison.

The steps of one transaction were then timed apart, as multiples of a plain send in the same run.

| Step | At first | Change | After |
| --- | --- | --- | --- |
| `sendOffsetsToTransaction` | 1.22 to 1.37 | No second question to the shard in one transaction, and the topics are refreshed beside the first | 1.00 to 1.15 |
| `commitTransaction` | 0.80 to 0.90 | Java's client is answered at the decision, as Kafka answers it, since its consumers ask for stable offsets | 0.46 to 0.52 |

What is left is four syncs in a row: two for the batch, one for the offsets and one for the decision. The client sends each request only after the answer to the last. A group's offsets are also written one request at a time, under its fence, so many members share each write.

## Records and requests, as of 0.6

A transactor's state changes by these records. The last four are only for Kafka's producers.

| Record in a slice | Effect |
| --- | --- |
| `Opened` | A new epoch. The open names the one that it replaces, so a late copy fences nobody |
| A staged batch | Keeps its entry, and opens the transaction. The answer is `STAGED` |
| `Aged` | The time that it has been open, for the next owner to count on from |
| `Committed` | Takes the slice's next entries as its run, and raises the number. It is made only if the row has exactly as many messages as the client says |
| `Aborted` | Drops the entries, and ends the epoch, so no late batch joins the next transaction. The client opens another |
| `Settled` | The commit's groups have applied it |
| `Forgotten` | The name was idle for `name.expiry` |
| `StreamOpened` | A new identity for one partition's *stream*, which is a row of its own. Its count is Kafka's next sequence |
| `Begun` | The next transaction has begun. Java's client never aborts after an unanswered commit, and so needs none |
| `Enlisted` | A group holds offsets for the transaction, under a random *ticket* |
| `Resumed` | Follows `Aborted` once the producer has asked for the abort, and raises the number in the same epoch |

A transaction that the transactor does not know counts as aborted. That is safe, because a transactor neither commits again nor is forgotten until its last commit is settled. A producer id is the identity of the name's first epoch in this history.

| Request | Is taken if | Class |
| --- | --- | --- |
| `EndTxn` | Its connection was told the open transaction's number, as by `AddPartitionsToTxn` | `TransactionSession` |
| `TxnOffsetCommit` | Its connection brought the last offsets, with no abort since, or was told the number | `TransactionSession` |
| `Produce` | Its stream knew of every abort when it arrived. An abort also stops the streams' identities | `StagedSequence` |

The group's coordinator checks the member, and has the group hold the offsets under its fence (`PendingOffsets`), while the transactor enlists their ticket. Only those with a ticket of the commit take effect.
A group that holds offsets is described with the name `#pending`, from which `OffsetFetch` knows what is unstable. Each generation's roster is written with the removal of that name, which waits until all is decided.

A bucket remembers the highest forgotten producer id of which it aborted a transaction unasked. It confirms the commit of any higher one that it has issued in this history (`KafkaTransactions`).

From a transaction's 4,096th batch on, those under 8 KiB that do not come one at a time are answered ever later, by up to 5 s, so that the producer fills them. An idle id is forgotten sooner when memory is short: the user's ids that have had at most one transaction go first. At a standby, producers retry until their timeout.
