# What may a refusal or a restart cost a publisher?

## 155. A refused message costs only itself

### The problem

`publish` gathers single messages into batches, and a broker refuses a batch as a whole. One message for a forbidden topic
among 1,000 lost 466 on real nodes, while later ones went in. `RefusalTest` shows the same at 2a076a4 for a topic beyond
`topics.max`, for one message over `batch.max.bytes`, and for small messages that only together exceed it.

### Options

Only the last was built. The others fell on paper.

| Option | Why not |
| --- | --- |
| Give the batch up, and send the others again | Later batches are on their way, and the shard releases them at the skip. The others would land behind them |
| The broker drops the forbidden messages | It would have to rewrite a batch that it otherwise never parses, and a descriptor's count would no longer follow the sequence |
| Batch only topics that have been acknowledged before | Costs a look-up for each message and tiny batches at every start. It misses a change of rights, and the limit on size |
| Cut the refused batch into parts that keep their sequence numbers | Chosen. Nothing changes until a refusal, nor on the wire, so it works against 2a076a4's nodes |

### Why cutting is safe

A refusal says only that one copy went no further. Another broker may have taken the whole, if the batch was resent and the
brokers disagree, as they do for a moment about `topics.max` or after a change of rights. The shard orders one batch at each
sequence number and answers other boundaries as invalid, which ends the publisher with an unknown outcome. That is never
a wrong answer, but it is a poor one, so the publisher first asks the shard and cuts only if that has no copy. What is left needs
brokers that disagree, and a paused one that wakes between the question and the first part.

Reports name a batch by its sequence number, which the first part shares with the whole. A late refusal of the whole would be
read as one of the part, with a topic number from the wrong table. So the first part disbelieves one refusal for each
earlier send of the whole.

### Costs

A refusal takes two more round trips, and one copy of the batch on the client's loop. A `MessageBatch` stays all or none,
unless it is `divisible()`, as those of `weft publish` are. A publisher that stops at a loss still stops, but at that
message and not at the start of its batch.

## 156. Resuming only with the same input

### The problem

`weft publish --name N --resume` skipped as many lines as the name had had ordered, whatever they were, and exited with 0. The
check must be exact wherever a run was killed, and must outlast the log's retention.

### Options

| Option | Verdict |
| --- | --- |
| A file beside the input | The input is a pipe, and the next run may be on another machine |
| A running hash in a header of each message | Readers would see it, and a trim deletes it |
| Compare with the log | Needs the right to read, scans the log, and ends at a trim. Kept for names with no fingerprint |
| Named offsets of a group | Needs a right to groups, and takes 16 KiB of their quota for each name |
| A hash in each descriptor, kept by the shard | Exact and with no wait, but every batch of every publisher would pay for it, in three formats |
| A note kept with the name, stored before the batches that it describes | Chosen |

A note is up to 512 bytes that the shard does not interpret. The count can stop at the end of any batch that has been sent, so
the command's note lists a fingerprint for each batch on its way, up to 31, and up to ten batches share one storing of it.
A fingerprint is a sum over hashes of each message and its number, so a range can be checked by itself. That lets the note and
the log each cover a part.

2a076a4 left no trace of a name's lines but the log. Its identities all share a slot of the shard's table, and others can have had
that slot only earlier. So the newest messages from the slot are the name's, and the search needs nothing new of the servers.
It was tried on names that 2a076a4 wrote, against its nodes and after an upgrade: a changed line was refused, and grown input resumed.

### Costs

Three nodes on one busy machine, so the figures are rough. Each is `weft publish --name NEW`, in turn with 2a076a4's command.

| | 2a076a4 | With the note |
| --- | --- | --- |
| A file of 300,000 lines of 1 KB, the best of four runs | 0.98 s | 1.38 s |
| One line at a time with `--acks`, the median wait, in two runs | 6.1 and 5.9 ms | 9.0 and 7.7 ms |

Without `--name` the file took 0.91 s. The Java client pays nothing unless it calls `keepNote`.

The first hash was xxHash, with which the file took 4.2 s against 2.3 s while the machine was far busier. Filling the next batches while a note was stored gave 1.39 s, and was taken out again. It is
[`alternatives/overlapped-note.patch`](alternatives/overlapped-note.patch).

That seemed to clear the notes, but a timer around them showed otherwise. They are stored one after another, so their number counts.
Three runs each on the same file, on a busier machine:

| | Notes | Spent waiting for them |
| --- | --- | --- |
| Batches of 256 KiB | 145 to 155 | 0.94 to 1.24 s |
| No flush when only the thread that reads ahead lags | 118 | 0.49 to 1.17 s |
| That, and batches of 1 MiB | 30 | 0.26 to 0.35 s |

A name now uses 960 KiB, to stay under a `batch.max.bytes` of 1 MiB. In four alternating runs the file took 1.67, 1.70, 2.62 and 1.62 s,
against 1.79, 1.78, 3.12 and 2.32 s before, and 1.55, 1.66, 1.65 and 2.73 s without a name. The wait for a single line is unchanged.

### A wrong guess

Comparing bytes exactly refused a file that had only grown: with CRLF and no line end after its last line, that line gets a CR
when the next is added. So one CR at a line's end is left out of the hash.

## 312. A batch that is ordered after it was split, and lines that cannot be checked

**A split batch.** Brokers learn one by one that `topics.max` is reached, so one can take a batch that the next refuses. The publisher
splits it once the shard says that it has no copy, but the first copy can still be on its way. Whichever came second was answered
`INVALID`, which ended the publisher with "the cluster rejects this publisher's identity". It was seen once in the run of all limits, and
`RefusalTest.aBatchThatOneBrokerTookReachesTheShardAfterItWasSplit` failed in both orders.

| Option | Why not |
| --- | --- |
| Split only when every copy has been refused | A broker that died with a copy would cost the neighbours, or the publisher |
| The client works out which of the two was ordered | Answers name only a sequence, which the whole and its first part share, and parts are split again |
| The shard answers any part of an ordered batch with its positions | It would also acknowledge other bytes that a faulty client sent under those numbers |
| **The shard does so only for an ask, and a part that hears `INVALID` asks** | Chosen. Nothing changes for a batch that was never split |

**Unchecked lines.** `weft publish --resume` skipped lines that had no fingerprint and were trimmed or unreadable, with a note on standard
error and exit status 0. With other input, that lost those lines. It now fails, unless `--trust-input` is given. A job that resumes a name
of 0.1 under retention needs that once, which we judged cheaper than a silent loss.

**Topics beyond the quota.** The same lag let a topic in that the root then did not list: with `topics.max=3`, a fourth was acknowledged
once, refused afterwards, and missing from `weft topics`. Listing such topics after all would have let each new lane raise the quota.
Always waiting for the root would cost every first use of a topic on a lane a commit, and a light load changes brokers each minute. So a
lane waits only near the quota, which it knows from a count in the view that changes when it doubles, or when over 128 topics wait.

## Rare cases, as of 0.6

A loss may be reported about 3% after `deliveryTimeout`, or 10% on a thin link. A batch that is sent at its last moment gets up to half as long again. The time begins again while the parts of a batch with refused messages get through.
When a crowd of publishers stops while it waits for its turn, the others get its share after about two seconds.

If a name is opened during `deletePublisherName`, it is left alone, and that call fails as `UNREACHABLE`. `noteReach()` is the count at which a note's own publisher ended, so the note says nothing of later messages.

`weft publish --resume` needs the next 960 KiB of its input unchanged too, if `batch.max.bytes` is under that. Lines that release 0.1 or another program published under the name have no fingerprint. Those are looked up in the log, in all topics that you may read, for up
to `--timeout`. If any have been trimmed or may not be read, it fails too, unless you vouch for them with `--trust-input`. Once it has
published a line, the name has a fingerprint of them all.
