# Going on after lost segments

**Problem.** When a segment lost all its copies the log stopped, and the advice was to trim past it. That deleted all that could
still be read. If checkpoints or epochs were among the lost, which is likely since they share the same disks, the log stayed
stopped anyway. A file copy of a running cluster restored to that same state.

| How to give up positions | Why not |
| --- | --- |
| Trim to the last lost one, or cut the log at the first | A pair of brokers holds batches from all over the log, so either gives up nearly everything |
| List the lost ranges in the root | One segment of small batches makes hundreds of thousands |
| Write the epoch log again, with holes | It doubles the index on disks that may be full, and every cache of it must be dropped |
| List the lost segments in the view, and make the holes when a slice is opened | Chosen. It costs 12 bytes a segment, and one comparison for a slice |

Readers pass over holes, as filtered ones pass over other topics. Failing at each would leave no group able to run, and nobody reads
the new history without having connected to it afresh.

**What is kept**, and what each part is for:

| Source | Without it |
| --- | --- |
| The undamaged start of a lost segment | A copy that is a second short loses up to 64 MiB, which for a quiet cluster is its whole log |
| A standby's memory, and index servers' recent epochs | Losing two brokers' disks loses groups and positions that the running nodes still know |
| Older checkpoints, which now say what they are | A bucket whose last checkpoint was cut off is emptied, once the log has been trimmed |
| A scan for blocks | One lost page loses hours of epochs whose blocks are whole |

Records after a damaged one in the last copy are given up too. Keeping them needs a repair that can write around a hole.

**A bucket stops at its first lost slice.** Later records assume the lost ones, so applying them could give a name a count that is
wrong in either direction. An earlier state only repeats messages. Deleting such names would repeat all of them.

**Wrong guesses.**

- Waiting for live shards to write fresh checkpoints. While the log is stopped, a slice with messages is refused and all later ones
  wait behind it, so a shard under load never does.
- Trusting the catalog's count of lost segments. An inventory waits for segments to close, those wait for every shard, and a shard
  may wait for a lost checkpoint. A silent shard now gets a new generation, which counts as its confirmation.

`LossRecoveryTest` holds each recovery to its plan, position by position, before and after a power cut.
It found that a node went on retrying a client's request to a shard across the recovery, which brought back a group that the plan had
called lost. A request now ends with its history. A run with Kafka's consumers found that the listener took positions to be dense.
