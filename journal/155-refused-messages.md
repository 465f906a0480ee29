# A refused message costs only itself

## The problem

`publish` gathers single messages into batches, and a broker refuses a batch as a whole. One message for a forbidden topic
among 1,000 lost 466 on real nodes, while later ones went in. `RefusalTest` shows the same at 2a076a4 for a topic beyond
`topics.max`, for one message over `batch.max.bytes`, and for small messages that only together exceed it.

## Options

Only the last was built. The others fell on paper.

| Option | Why not |
| --- | --- |
| Give the batch up, and send the others again | Later batches are on their way, and the shard releases them at the skip. The others would land behind them |
| The broker drops the forbidden messages | It would have to rewrite a batch that it otherwise never parses, and a descriptor's count would no longer follow the sequence |
| Batch only topics that have been acknowledged before | Costs a look-up for each message and tiny batches at every start. It misses a change of rights, and the limit on size |
| Cut the refused batch into parts that keep their sequence numbers | Chosen. Nothing changes until a refusal, nor on the wire, so it works against 2a076a4's nodes |

## Why cutting is safe

A refusal says only that one copy went no further. Another broker may have taken the whole, if the batch was resent and the
brokers disagree, as they do for a moment about `topics.max` or after a change of rights. The shard orders one batch at each
sequence number and answers other boundaries as invalid, which ends the publisher with an unknown outcome. That is never
a wrong answer, but it is a poor one, so the publisher first asks the shard and cuts only if that has no copy. What is left needs
brokers that disagree, and a paused one that wakes between the question and the first part.

Reports name a batch by its sequence number, which the first part shares with the whole. A late refusal of the whole would be
read as one of the part, with a topic number from the wrong table. So the first part disbelieves one refusal for each
earlier send of the whole.

## Costs

A refusal takes two more round trips, and one copy of the batch on the client's loop. A `MessageBatch` stays all or none,
unless it is `divisible()`, as those of `weft publish` are. A publisher that stops at a loss still stops, but at that
message and not at the start of its batch.
