# What happens to a batch that arrives before an earlier one?

## 25. Gaps and holds in a shard

**Problem.** A publisher uses several brokers, so its descriptors reach the shard out of order. The shard must hold early
ones within bounds, answer every one, and survive a client that lies.

**Protocol, decided on paper.**

- Order, ask and give up are three kinds of one descriptor. A give-up can then be held like a batch and races its own batch
  in one place, so "a position or lost, never both" needs no further rule.
- A hold is decided afresh when its turn comes. The sweep that sends back old holds, and those of closing segments, only
  makes answers prompt. So a change of view costs nothing for each hold.
- An ask is never held. If it were, a publisher's timer could fill its own share of the holds with asks.
- `NOT_NOW` is for the broker alone. A stopped shard gives it for all that it still has, because a broker may already have
  resent for the new generation to the same node, and would not resend again.

**Where holds live.** First in one chained hash table, keyed by publisher and sequence (commit 7e0560e;
`alternatives/holds-hash-table.patch`). `weft bench ordering` holds a third of its batches at saturation, and JFR put 54 of about
230 samples of the shard's thread in walking chains. Now each publisher has one sorted array (c1d835f).

| `weft bench ordering`, 1 M publishers, tmpfs, alternately | Descriptors/s | Shard CPU for each |
| --- | --- | --- |
| Hash table (7e0560e) | 0.97 M, 1.09 M | 837, 772 ns |
| Sorted arrays, and no reference stores (d4e507b) | 1.48 M, 1.53 M | 604, 615 ns |

The machine had a load average of 54 to 75 on 32 cores from other work. **A wrong guess:** I expected the arrays to be the
gain. Alone they showed none that the noise did not hide (2.0 M/s against 1.7 and 2.1 M/s, with 10,000 publishers). The
second change in that row is in entry 26, and the two were not measured apart on a quiet machine.

**Cost.** An insertion moves up to half of a publisher's holds, at most about 100 KiB, and up to all of them when the
array has no room in front. In return there is no hash to flood, and a batch that overlaps another is refused as soon as its
turn passes, where the hash table kept it until the sweep.

**Tests.** `GapTest`, and `SequencerModelTest`, which predicts every answer while nodes are killed, paused and resharded.
Accepting descriptors of a closing segment survived the first tests, because the segment closed a moment later. A test now
keeps it closing.

## 30. Ring slots and parking

### The problem

A descriptor needs a place at its broker until the shard answers. If one publisher's batch goes missing, all its later
descriptors wait too. In a ring that frees slots in order, one of them stops the broker after 4,096 more batches.

### What was built

Slots are freed in any order. A token names one use of a slot, so a late answer finds nothing, and taking a slot that is not
free stops the node.

The design has a held descriptor move from the ring to a second table. That needs a map from the token, which the shard
still has, to the new place. Holding is not rare: one publisher alone over five brokers had 76% of its batches held
(`bench/main-job --publishers 1 --readers 0 --data /dev/shm`, d0bb297). So both tables draw on one pool of slots, and parking
only changes which bound a slot counts against. Two separate tables were not built or measured.

A batch's bytes count as extra units of the ring until they are synced. One number then bounds both memory and descriptors.

### The check

`PushbackTest.aWithheldBatchDoesNotSlowOthers`, simulated: every copy of a first batch is dropped for 3 s, for one
publisher and then 1,000, while each broker takes over 8,192 other batches. The others' p99 stays within 20%. The simulator
charges no CPU time, so this shows that nothing queues behind a gap, and not what parking costs.

### What it costs

A lane orders at most three quarters of `ring.slots` batches in each round trip. By arithmetic, ten lanes of 4,096 reach
2 M batches/s only while an acknowledgement takes under 15 ms.

Rings of 4,096 and 16,384 were run twice each on that workload at 6653682, and gave 385,000 and 183,000 against 336,000 and 304,000
batches/s. Other work kept the machine's load above 50, so this decided nothing, and the default stayed until entry 73.
