# How do transactions fit one gap-free order?

## The problem

A pool of workers that read orders and published assignments assigned 51 of 60,000 twice under faults. A worker's output and its group's commit were two acts, and it could fail between them.
Making that exact by hand took 256 named publishers. Kafka Streams' and Flink's exactly-once modes did not start at all.

## Markers, or positions at the commit

| | A: order at once, then a marker, as Kafka does | B: store at once, and give positions at the commit |
| --- | --- | --- |
| Every reader sees one gap-free prefix | Readers of committed data see holes | Unchanged |
| An open transaction | Stalls every such reader of the one order, whatever its topic | Stalls nobody |
| Reads, relays, the archive, the index, HTTP | All need aborted ranges and a stable position, through trims and recoveries | Unchanged |
| Concurrent transactions | Interleave | Each is one run |
| A batch's answer | Has its position | Says only that it is stored |
| A large commit | One marker | A burst of cold reads at the tail |
| New lines, estimated | 8,000, among 34,000 of read paths | 5,000, with Kafka's requests |

B was chosen, and A was not built. Staging in a hidden topic, and copying at the commit, would write everything twice.

B's price is the offset in a Kafka producer's answer, which can only be a lower bound. A proxy that staged in memory tried that on real clients. With -1, Streams warned for each record and restored its state again. With the bound,
15,000 of 15,000 of its checkpoints were exact, and none of 450,000 offsets was too high. Streams, Connect and Kafka's copier stayed exact through `kill -9`, and Flink through two restores.

## Keeping the bytes

Brokers delete a closed copy by their own note of its mark, so a mark cannot rise after a segment has closed.

| Option | Why not |
| --- | --- |
| Keep the segment open | Only closed segments are repaired |
| Hold the log's start at the oldest open transaction | One forgotten transaction would stop all retention |
| **Count pins for each segment, and close it with an infinite mark** | Chosen. Marks then only fall |

Staging raises no mark. The first draft treated a staged batch as an ordinary reference, which would have let an aborted gigabyte count for `retention.bytes` and trim acknowledged messages, and never have freed a full disk.
Now a segment with only aborted batches goes at once.

Counts drift if a recovery sets a bucket back. So a new history drops them all, and shards abort what earlier histories left open. Counting pins for each bucket would have avoided that, at a row for each pair.

The uses ride in the two arrays that a proposal had, as negative ends. A third array would be plainer, but `Propose` lies inside the root's entries with no length of its own, so that would have been a second layout of the log.

## The group's commit

The proxy showed that a pending commit must hold its keys. A Streams member froze between its offsets and its commit, its successor restored its state, and then the commit landed: the counts went 15, 11, 12.

The study held back each slot's hand-over, and let a later plain commit override a pending one. What was built is one coarser rule: **a member with a pending commit cannot leave, release or commit.**
Slots then need no state of their own, and resets and deletions wait with no code, since they need a group without members.

The study also had the transactor enlist a group before the group held anything, which is one more commit in a row. That is not needed: a group asks about whatever stays pending, and the question itself opens or aborts the transaction.
So the client sends its last batch and the group's commit together.

Answering at the decision would save one more commit. But then `commit()` could return before the group had moved, and a lag or a reset that followed would be wrong or refused.

## What was left out

| Part of the study | Why |
| --- | --- |
| Pages of entries, for four million batches | Nobody waits for a batch before the commit, so Weft's client fills its batches, and 32,768 hold 4 GiB. Kafka's producers do wait: one Flink task made 60,000 batches in 30 s. They need pages, or slower answers |
| Many streams for one transactor | Weft's client has one, which is the transactor's own row. Kafka's partitions each need a row that names its transactor. `TransactorTable.stage` takes the row's identity, and `EndTransaction` a list of groups, for that |
| Refusing to stage beyond a share of the disks, and of each user's | It would take a fact in the view, and hit whoever stages next. The leader aborts the transaction that pins the most instead, which is fair among users with no accounts |
| Naming torn transactions in a recovery's plan | The plan names lost positions, which may cut a run. It does name the open transactions that it aborts |

An abort ends the epoch, so that a batch which is still on its way cannot join the next transaction. That costs the next `begin` one commit, and saves a transaction's number in every batch and descriptor.

## Deleting a topic

A deletion must not settle while a staged batch can still commit into the topic. An entry names one topic exactly, and several only as 64 bits.
Waiting for the transaction could take a day, and would block the transaction's own next batch to that topic. Bringing the topic back in doubt would undo unrelated deletions.
So the deletion waits 5 s and then aborts, which every program must handle anyway. It can hit a long transaction of other topics by chance. Reading the batch's digest rows would make it exact.

## Figures

These are from four cores of a machine whose host took up to 45% of their time, with the data in memory. They show proportions, and no more.

| Question | Result |
| --- | --- |
| `weft bench transactions`, five nodes, 16 workers, ten messages and a group's commit | 383 and 1,077 commits a second, with medians of 36 and 12.5 ms. On a busy disk, 214 and 67 ms |
| One worker | Medians of 17 and 21 ms, where a plain publish took 11. A commit waits for four syncs in a row, and a publish for two |
| The same copier on three brokers of Kafka 4.4, synced | 15 and 18 commits a second, with medians of 800 ms and more. That is so low that the starved machine or the set-up must be its cause, so it settles nothing |
| One commit of 1 GiB | 65 and 122 ms. Plain publishes beside the staging and the commit had a p99 under 90 ms in each second |
| Ordering 300,000 plain batches a second, before and after, in turn | 0.37, 0.33 and 0.42 cores in the shard, against 0.34, 0.43 and 0.43. Runs differed by more than the builds |

Not tried: sending the commit before the last batch is staged, and applying a group's commit in the same slice when one shard has both. Each would save about one sync of the four.

## Checks

`spec/transactions.pml` has ten guards, and finds a bug without each. `weft-testing/simulate --transactions` runs a pool of workers amid random faults, and the product simulation has two transactors among its other writers, and one transaction that is left open.

## Rare cases, as of 0.6

- A batch leaves when it is full, at the commit, or after 100 ms. With a timeout over 14 minutes it waits longer, so that a trickle takes at most a quarter of the 32,768.
- The timeout counts from the first stored batch. It may be late, and is never early.
- `lastCommit()` also counts a commit without messages, which has -1 as its first position.
- With `countDeliveries`, messages that come again after an abort count as handed out again.
- After an abort, a segment that holds nothing else is deleted within seconds. Aborted bytes in other segments stay until those are trimmed.
- The entry of a batch with several topics has only a bit for each 64th of the ids. So the deletion of about one topic in 30 aborts a transaction that publishes to two others and stays open for 5 s.
- A pinned segment closes as usual, but with an infinite mark, and a commit may still refer to it. The last unpin gives it its real mark, or deletes it if that is below the log's start. Brokers delete copies by their own note of the mark, and ask again each second about infinite ones. Marks only fall, so a stale note is safe.
- A commit can raise the mark far above the segment's other batches. So `retention.bytes` ages such a segment by the log's last position when it closed (`ClosedSegments.age`). A trim past that leaves it on disk and [uncounted](../docs/internals/disk-space.md#retention), until one passes its mark.
- A new history drops all pins, in the entry that ends every generation. Each shard then aborts the transactions of earlier epochs, before it takes a request.
