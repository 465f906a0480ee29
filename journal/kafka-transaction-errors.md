# What is a Kafka producer told when its transaction cannot go on?

## The problem

Release 0.6 answered every abort as a fencing, and aborted for rebalances and deletions, where Kafka commits. [Spring skipped input](bugs/report-spring-skips-input-at-rebalance.md), and [Flink lost a checkpoint](bugs/report-topic-deletion-loses-flinks-other-records.md).
The tests had used only Java's client and Streams, which both survive a fencing.

## What the clients do

This was read in their sources: Kafka's trunk (`TransactionManager`, `StreamsProducer`, `RecordCollectorImpl`), librdkafka (`rdkafka_txnmgr.c`, `rdkafka_request.c`), kafkajs (`eosManager`), Spring (`KafkaMessageListenerContainer`) and Flink's connector (`KafkaCommitter`).
"Abort" means that the program can abort and go on with the same producer. kafkajs repeats few of these requests and cannot abort once its commit has failed, so it is left out where it simply throws.

| Code | In answer to | Weft's cause | Java | librdkafka | Streams | Spring's listener | Flink's sink |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `PRODUCER_FENCED` | Init, add, end | Another epoch, a timeout, a new history | Fatal | Fatal | Starts its tasks again | **Logs it, and does not seek back** | **Logs it, and drops the checkpoint's records** |
| `INVALID_PRODUCER_EPOCH` | Offsets | The same | Fatal, as a fencing | Fatal | Starts again | **As above** | Sends none |
| `INVALID_PRODUCER_EPOCH` | A send | The same. For Java's client from 2.8 on, any abort | Abort | Fatal | Starts again | Rolls back, and seeks | Fails the job, which restores |
| `TRANSACTION_ABORTABLE` | Add, commit. For other clients also a send or offsets | An admin, a limit, memory, disk space | Abort. Fatal before 3.8 | Abort | Its thread ends | Rolls back, and seeks | Fails the job |
| `ILLEGAL_GENERATION` | Offsets | An old generation, a member or offset of another history. For Java's client, the aborts of the row above | Abort | Abort | Starts again | Rolls back, and seeks | Sends none |
| `UNKNOWN_MEMBER_ID` | Offsets | The member is gone | Abort | Abort | Starts again | Rolls back, and seeks | Sends none |
| `FENCED_INSTANCE_ID` | Offsets | Another run of a static member | Abort | Abort | Its thread ends | As for a fencing, which this is | Sends none |
| `COORDINATOR_LOAD_IN_PROGRESS` | Any but a send | A shard that moves, full disks, no room for offsets or an id | Repeats | Repeats | Waits | Waits | Waits |
| `NOT_COORDINATOR`, `COORDINATOR_NOT_AVAILABLE` | Offsets | The group has moved | Repeats | Repeats. So does kafkajs | Waits | Waits | Sends none |
| `UNKNOWN_TOPIC_OR_PARTITION` | Add, a send, offsets | A deleted topic | Repeats | Repeats. So does kafkajs | Waits | Waits | Waits |
| `INVALID_PRODUCER_ID_MAPPING` | Any | The id is forgotten | Fatal | Abort, with a new epoch. Fatal for offsets | Starts again | Rolls back, and seeks | Fails the job |
| `INVALID_TXN_STATE` | End | It has ended the other way | Fatal | Fatal | Its thread ends | Rolls back, and seeks | **Drops the checkpoint's records** |
| `INVALID_COMMIT_OFFSET_SIZE` | Offsets | One request with over 1 MiB | Fatal | Abort | Its thread ends | Rolls back, and seeks | Sends none |
| `TRANSACTIONAL_ID_AUTHORIZATION_FAILED` | Any | Another user's id | Fatal | Fatal | Its thread ends | Rolls back, and seeks | Fails the job |

The bold cells lose data, and do so on Kafka too. So Weft gives those codes only where a broker does. `Verdicts.error` is the table, and its switch over `AbortCause` has no default, so a new cause must be placed.

## Options for an abort that Kafka does not have

| Option | Why not |
| --- | --- |
| `TRANSACTION_ABORTABLE` everywhere | Streams knows no such error, so a passing shortage would end its thread. Java's clients before 3.8 would be ended too |
| `UNKNOWN_PRODUCER_ID` | It is abortable in old clients, but Flink's committer passes over it |
| **That code, except in the two answers where Java's client has an abortable one that Streams recovers from** | Chosen. A send's answer also has the true cause as its message |

An abort that falls between Streams' offsets and its commit still ends the thread. Its output stays exact.

## Who waits at a rebalance

| Option | Why not |
| --- | --- |
| The roster waits for all transactions with offsets, and aborts none | A crashed member would stop its whole group for its transaction's timeout |
| Nobody waits, as on Kafka | Streams restores before it asks for offsets, and a changelog here shows no open transaction. kafkajs asks for no stable offsets, and would repeat output that 0.6 did not |
| Every new owner's `SyncGroup` waits | The first design. A cooperative member goes on with its old partitions meanwhile, under a generation that is refused, and Spring gives a record up after ten rollbacks |
| **Those wait there who would not wait by themselves** | Chosen: members of Streams, and clients other than Java's and librdkafka. `HandOver` decides |

A member that is gone may have output for tasks that it had no offsets for, so all its partitions wait together. A new coordinator knows only what is held, and waits for just those.

## A topic's deletion

| Option | Why not |
| --- | --- |
| Drop that topic's batches, and commit the rest, as Kafka does | A racing message can undo a deletion, and the dropped batches would then be missing from a confirmed commit |
| Settle it, and let the commit create the topic again | Old records could land in a new topic of that name |
| Refuse it | A check beforehand races with the next batch, so the wait is needed anyway |
| **It stays unsettled until the transaction ends** | Chosen. Other deletions pass it, and a message that wants the topic brings it back at once |

## An abort after a beginning that was lost

librdkafka sends `EndTxn` to abort even if its `AddOffsetsToTxn` never arrived. After a commit, Weft answers `INVALID_TXN_STATE`, since that cannot be told from an abort after an unanswered commit.
Kafka's `TransactionCoordinator` answers the same in the state `CompleteCommit`, under the protocol that librdkafka speaks. So this stays.
