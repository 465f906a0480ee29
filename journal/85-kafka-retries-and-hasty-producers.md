# Three ways in which the Kafka listener gave a wrong answer or lost records

The manual warned of the first two. The third was found by reading `Sequence.close`, and then shown with kcat.

## A retry that succeeded with the offset -1

The shard keeps a name's outcomes for 128 moves. An older retry got `DUPLICATE_SEQUENCE_NUMBER`, which clients report as
success. The first two options were judged on paper, against `Sender` and `TransactionManager` in kafka-clients 4.4.0.

| Option | Result |
| --- | --- |
| An error that is not retried | The client bumps its epoch and renumbers what else it has in flight, which may be stored already. That makes real duplicates |
| `REQUEST_TIMED_OUT` until the client gives up | Safe, but the partition stands still for two minutes and innocent records expire |
| Find the batch in the log | Chosen |

[Entry 50](50-kafka-idempotence.md) supposed that a search needs a list of the name's identities. It does not: they all
share one slot of one bucket, and the slot is part of each identity. So `Recount` counts the slot's messages back from the
nearest known outcome, 65,536 positions at a time. Only a batch that has been trimmed still times out. The cost is a filtered
read of that stretch, while the partition's later batches on that connection wait. With the search, the shard's history of 128
moves is only a cache. It stays, because it is part of the stored format.

## A retry from before the name expired

Once a name is forgotten, an idle producer's new batch and a retry of its last one look the same. Memory is bounded, so the
listener must either refuse or take the risk, as Kafka does. No test was run of the options that lost.

| Refuse a batch under a forgotten name if | Who is refused wrongly |
| --- | --- |
| Always | Every producer that leaves a partition idle for a day |
| Its timestamps are older than `name.expiry` | Anyone who copies old records, which the manual tells people to do, once the filter of deleted names has filled |
| Its timestamps and its producer id are both older | A producer that has run for over a day and sends day-old records to a partition that it has not used for a day |

The third was chosen. The id's age needs no state: bucket and serial number are unique without the slot, so those 16 bits hold
the hour of issue. The error is `PRODUCER_FENCED`, since after any error that is not fatal the client renumbers and resends.
This one guard rests on clocks. Records with no timestamp, or a future one, can still be repeated by a producer that is cut off
for a day and whose delivery timeout is longer than that.

## `acks=0`, and a producer that closes at once

`seq 1000 | kcat -P -X acks=0` stored nothing, on a healthy cluster. The first batch waits for its publisher to open, the
socket ended meanwhile, and the listener dropped its queue. With 200,000 lines, all arrived.

The first fix kept the socket half open until the queue was empty. It passed its test and kcat, but could not work under TLS,
where a `close_notify` closes the whole channel. Now such a connection outlives its socket, by 30 s at most. Other connections
still drop their queues: their clients send those batches again elsewhere.
