# How does a cluster go on after a loss beyond f?

## 130. Binding clients to a history

**Problem.** A publisher outlived its cluster, which was deleted and created again on the same ports. Identities counted from 1 in
every cluster, so its next batch passed for that of a new publisher with the same identity. The new one's own batch was then taken
for a repeat, and acknowledged with the other's position. Readers and groups went on at their positions in the other log. A
recovery of the root could do the same.

| Option | Why not |
| --- | --- |
| Clients greet with the cluster's id | A recovery keeps the id, and so does a cluster that is created again from the same files. Old clients send none |
| Check the history in the reply to `Describe` | Brokers, index servers and replicas are reached without asking again |
| Only the client checks the `WELCOME` | Requests are pipelined behind the `HELLO`, so a commit or a trim would already have taken effect |
| Both sides check in the handshake, and identities differ between histories | Chosen. The second half protects old clients |

**Identities.** A serial has 37 bits. Starting from the time of day fails when a cluster opens publishers faster than the clock
runs, or the clock is wrong. A random start in 2^35 gives an old publisher a chance of about one in 2^35 for each identity that its
slot has meanwhile. Within one cluster serials must rise, since a name's fence compares them, so a recovery adds 2^26 to 2^27.
That leaves room for about a thousand recoveries.

**When a client gives up.** Ending at the first node of another history was the first plan. But an address can pass to another
cluster while the client's own is well, and a node can lag behind a recovery. So a client asks the other nodes for 1.5 s first.
That also spared us an order among histories.

**Nodes that outlive a recovery.** The old check compared versions of the view, and missed a node that had only seen more epochs.
Emptying every cache in place would have tied each later cache to this rule, so such a node stops. That alone never ends for a voter:
it stops, the root waits again, and the next recovery stops the other. So `recover` asks for such voters to be restarted first.

**Further faults found.** Segment ids were given out again after a recovery, so a broker that came back late could hold other bytes
under a live id. They are now skipped. `accept.root.loss` rolled the log back without a new history, and now begins one.

**Kafka's clients** hold two ids that the listener chose, and both now tell the history. A producer's id has its serial, so one from before
a recovery is fenced; until then its retry could be told an offset that had been given up. A member's id names the history. An error in a
heartbeat would not do, since Java's client only logs it, so the member is asked to join again and fails there. Leader epochs would reach
consumers with no group too, but they make a client seek and carry on, and kafkajs has none. They were not built.

**Not covered.** Readers of release 0.1, and Kafka's consumers that have no group, cannot be told. A cluster whose disks are all rolled back together
cannot know.

**Cost.** 16 bytes in each handshake, one comparison for a descriptor, and one more call for a frame in the client.

`HistoryTest` stages both endings in the simulator. With real processes, a client of 2a076a4 against the new nodes ended with an
unknown outcome, and the log held only the new publisher's lines.

## 131. Going on after lost segments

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

## 132. Backing up a running cluster

**Problem.** No page covered backup, and the obvious one, `cp -a` of the data folders, restored to a stopped log: the root's copy
referred to bytes that the segments' copies lacked.

| Option | Why not |
| --- | --- |
| Copy files in a documented order, the root first | Segment files are renamed and reused while they are copied. It takes f+1 times the space, and ties backups to the disk layout |
| Read the log, and publish it again to restore | Positions after a trim, times of ordering, and names' counts are not kept |
| Have the root hold deletion during a backup | A slow or dead backup fills the disks |
| The root's snapshot, then the bytes that it refers to, over the network | Chosen. Ordered bytes never change, so it needs no lock, and a later run copies only what is new |

Without a hold, retention can delete a segment first. The backup then takes a later snapshot and copies the difference. With four
segments at once, that did not end within 20 rounds in `BackupTest`'s hardest case: 16 KiB segments, 3 s of retention, and 80 ms to the
cluster. It copies 16 at once.

**A restore must not find the cluster that it came from.** The snapshot names every node's address, and a new leader tells those that
it leads. So the restored log's first entry forgets them, and its voters have none. It starts in the next era, which begins a new
history with no further step.
