# How are a Kafka transaction's late requests stopped, if no timely one is refused?

## The problem

Kafka's requests name no transaction, and an abort ends no epoch. Release 0.6 refused each request once that might be late, and took its repeat. That was tried with Java's client, which repeats everything in the same way.
The others do not. kafkajs [spreads a repeated send anew](bugs/kafka-kafkajs-commits-twice-after-abort.md) and [never repeats an end](bugs/kafka-kafkajs-commit-fails-when-listener-restarts.md), and librdkafka [sends nothing during an abort](bugs/kafka-librdkafka-abort-hangs-after-abort.md).
Nor was it exact: [the second of two late batches](bugs/kafka-late-batch-joins-next-transaction.md) passed for the repeat of the first.

## Batches

A partition's first batch after an abort comes on an old connection, with the next sequence. Nothing in it says whether its producer has given it up.

| Option | Why not |
| --- | --- |
| Close the producer's connections at each abort | It needs every listener, and misses a connection whose first batch is the held one. A send that meets the close hangs librdkafka's next abort, as the refusal did |
| Refuse only clients that repeat well | The clients that give batches up within an epoch are just those that do not repeat well |
| Compare the records' timestamps with the abort's time | Programs set them |
| Keep a digest of each stream's last five batches, and compare repeats | That catches a late batch only if a meant one has its sequence. One behind the transaction's last is committed. It also costs each batch a digest, and each descriptor a field |
| Take the staged batches of a connection out again | Entries do not say which stream they are of. An abort is as safe, and as rare as a late batch that wins a race of milliseconds |
| **Take it if the shard awaits one, and let the meant one prove it** | Chosen |

The argument has three steps.

1. A connection that was made after the last abort carries nothing from before it. The shard tells the abort's age, so no clocks are compared. A listener that has just woken from a pause dates no connection.
2. A client adds a partition to its transaction only when it has a batch for it, and commits only once that is answered. If it keeps its epoch, that batch has no higher sequence than the first that it gave up, or it would leave a gap.
3. So an old connection may open a stream that is added and has had nothing since the abort. The shard stores the digest of that one batch. Whoever opens the stream next in that transaction either begins beyond it, and so has had its answer, or repeats exactly what is staged. Otherwise the transaction is aborted.

Any other batch on an old connection is refused, and the connection ends. It learns nothing from that. This happens after a fault, or when a partition's leader moves, where Kafka refuses too.
Once no late batch can be in a transaction, a repeat there needs no comparison. Only kafkajs gives one sequence to two batches of a transaction, and its repeats are compared as before.

**Sequences that go back.** librdkafka and kafkajs use a sequence again after an abort, even if its batch was staged. A young connection may now do so with any client. That had ended librdkafka with `OUT_OF_ORDER_SEQUENCE_NUMBER`.
On an old connection the batch may be the held copy of one whose repeat was answered, and the meant batch then follows it without a gap.

**A wrong guess:** that kafkajs could be refused there like the others. One part of its send is then staged, so the send must fail, and after that abort the staged part is the one that goes back. The two would take turns for ever.
So its batch is taken, and any other connection that continues the stream in that transaction aborts it.

**Two more, which an independent test found.** After that abort the stream stayed where the late copy had left it, and kafkajs's true sequence was a gap for good. So after an abort it may now begin at any sequence.
And a connection's age says nothing if its first request is the batch, as kafkajs's is, since a proxy accepts before it connects. Such a connection opens an unused stream only if the partition is added, and stays unproven.
It may continue a used one: with one batch in flight, what it gave up lies behind all that was staged since. The added partitions had been soft state, and are now stored, or a takeover would shut kafkajs out.

**What it costs.** If a connection fails before the first answer in a partition's first transaction after an abort, with several batches staged, that transaction is aborted too.
Java's producer asks the shard for each added partition once it has aborted in its epoch, with no wait for a disk.

**What it does not cover.** A client that adds a partition, sends nothing to it, and commits, or that skips the sequence of a batch whose outcome it does not know. Neither can be told from a timely run without refusing it.
Nor a kafkajs program that commits although a send has failed: as on Kafka, that send may yet land, in its next transaction.

## Ends

An end on a connection that was not told the transaction's number is taken if the connection's last answer is younger than the transaction's beginning. The last transaction's end would not do: a second copy can be sent after the first has ended it.

That does not help kafkajs on an old connection, or after a takeover, which forgets the time. But kafkajs cannot go on in its epoch after a failed end, so none of its ends is late. Releases of sarama that ask for no versions send the same request, and do repeat it.
The copy that they leave behind comes straight after an addition on its connection, or after a silence on a new one. Only those are refused. kafkajs looks up its coordinator before each request, on any connection, so it meets that only if the coordinator leaves and returns within a few transactions.

## Offsets

A group's offsets are timely on the connection that brought its last, unless there was an abort since. Release 0.6 kept one connection for all groups, so a transaction for two was refused at each change.
They are also timely if their connection's last answer is younger than the last change of that kind. A refusal is such an answer, and so admits the repeat, but only until the next change.

The first offsets after an abort are taken as the first batch is, if an `AddOffsetsToTxn` has announced some for their group. The digest of their partitions is stored. A second request on that connection proves it alive, since a client that gives one up leaves.
Other offsets for that group on another connection abort the transaction, unless they are for the same partitions, and so replace them. That can also meet two timely calls with a fault between them.
A listener that does not coordinate the group refuses before it asks the shard. The random programs of `weft-kafka/interop/compare` showed the need: Java's client sends a second group's offsets to the first one's coordinator, which looked like a change of connection.

**A wrong guess:** that it is enough to count announcements against requests. [A repeated announcement left room for both](bugs/fixes-txn-late-offsets-join-after-repeated-announcement.md).
The count remains only for kafkajs, which stays on a connection after a timeout, and never repeats an announcement by itself.

| Option for ordering them | Why not |
| --- | --- |
| Have `CommitOrder` refuse them, as it does plain commits from an older connection | Spring takes its producers from a pool, so one partition's offsets come on connections of all ages. They would end each other's in turn, with no fault |
| **The transactor orders one producer's, and `CommitOrder` only hears of them** | Chosen. Another producer's late offsets count only if that one commits, and it does so only after their repeat |

A plain commit on a connection that is older than a transaction's is refused only if it ends a silence. A member that commits in both ways nearly always has the older connection.

## Against a Kafka broker

`weft-kafka/interop/compare` runs seeded programs of sends, offsets for two groups, commits, aborts, new producers and rebalances on Kafka 4.4 and on Weft. Both must give the outcomes, records and offsets of a model.
Seeds 1 to 3 pass with Java's client, librdkafka 2.13 and kafkajs, at 100 transactions each. On 0.6, with 40, librdkafka was fenced and kafkajs got `DUPLICATE_SEQUENCE_NUMBER`, and only Java's client passed.

Two races are Kafka's alone, and the programs avoid them there. kafkajs does not repeat an `AddOffsetsToTxn` that meets the last transaction's markers. librdkafka once ended with `INVALID_TXN_STATE` at an abort with sends in flight.

## Speed

`weft bench transactions --kafka --workers 4` ran for 6 s on three nodes, in turn with 0.6, on four cores of a machine that was heavily loaded. It makes no aborts.
Release 0.6 made 95, 148 and 206 commits a second, and this one 133, 141 and 132. The noise is larger than any difference, so this wants repeating on idle cores.
A producer that has never aborted makes no more requests than before.
