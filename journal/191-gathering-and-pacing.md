# Shards on the leader's thread, syncs on the follower's, and paced rounds

[190](190-the-roofline-of-an-acknowledgement.md) counts what these three changes remove.

## Gathering the shards

| Option | Result |
| --- | --- |
| One shard while the load is light, split when it grows | Rejected on paper. `weft admin move 2 3` would find no shard 2, and every bound of a shard would hold for the whole cluster |
| Shards on the leader's node, on their own threads | Rejected on paper. It saves the network's two hops, and keeps two hand-offs and a slice for each turn |
| Shard loop 0 is always the root's loop | Rejected on paper. A spread shard, or a standby that loads its checkpoints, would hold up a follower's answers |
| **A generation is marked as gathered, and only such generations run on the root's loop** | Built |

A gathered shard seals its slice when the root is about to cut an epoch, and hands it over in memory. A broker sends all four shards one frame.

**Why it is safe.** The root checks a local proposal as it checks any other, by generation and number, and grants after the commit. So `takeover.pml` still
describes it. The one new danger is that a generation starts twice, on two loops of a node. The view therefore lists it before the change that begins it,
and goes on listing it for as long as it lives. The simulator runs three seeds in five gathered, one that load spreads, and one spread.

**Failover is unchanged.** Standbys stay on shard loops of other nodes. A new leader moves the last leader's shards to them, and gathers
them again 2 s later, warm. `GatheredShardsTest` kills the leader at four steps and pauses it, with no wait over 250 ms (simulated).

**Spreading.** Two seconds above 600,000 batches a second spread them. `weft bench ordering --shards 4 --rate 2000000` with gathering on began gathered,
spread during its warm-up, and ordered 2.06 M a second with no violation. That was one run on a busy machine. The limit itself is a quarter of what one
shard's thread can do, and was not tuned.

## Syncing on the root's loop

A loop that waits for a disk echoes no beat. If every voter did so, one stall of a shared disk would cost an election.

So only the first f followers do, and only after 16 quick syncs. The leader and the other f are a majority that always answers. The leader loses little, since its sync runs
beside its followers' and starts a hop earlier. An entry after a lull no longer goes to all five voters: the quorum is raced for ten times a second.

**A wrong guess.** At first the *last* f followers synced on their loops, so that those who stand first for election could never be blocked. But the quick followers
are the quorum, and so have the longest logs. They should be the ones to stand first.

That was not what made `FailoverTest` fail, though. In its seed, a leader lost its term at the start and won the next. Its followers counted the gap as
lateness, and doubled their patience for 10 s, so a later stall took 227 ms instead of about 120. `Silence` now starts afresh at an election.

## Pacing

A round costs the same whatever it carries. `Pacer` spaces rounds 2 ms apart, with two exceptions that keep it off the paths where time counts.

- Only a round whose work had to queue is counted. One sender that awaits each answer would otherwise get 500 a second. And the root
  behind one paced writer would wait a second time.
- Four such rounds may follow each other at once, so a light load's chance collisions cost nothing.

## Each by itself

`bench/point --nodes 12 --workload single --prime 12 --prime-rate 60000 --warmup 1 --seconds 3 --rates 100000,5000,200 --busiest 9`, on JDK 25 and an idle
32-vCPU machine, three times in turn, from 0f58804. **That is before the store's journal and with twelve unpaced writers**, whose syncs fill the disk's queue and hide much. Each
row adds to the one above. Cores and wake-ups are those of the root's and the shards' threads. Ranges are over the three runs.

| | 200/s: p50 ms | 5,000/s: p50 | p99 | Cores | Wake-ups/s | 100,000/s: p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 2.4 to 2.8 | 5.4 to 5.8 | 13.6 to 14.3 | 1.37 to 1.44 | 17,600 to 18,900 | 15.9 to 17.0 | 27 to 64 |
| Gathered, and no lull rule | 1.9 to 2.7 | 4.3 to 6.2 | 11.6 to 14.5 | 0.90 to 0.93 | 9,200 to 13,500 | 14.0 to 17.8 | 22 to 30 |
| Syncs on the loop | 2.2 to 2.4 | 4.2 to 4.9 | 10.5 to 11.6 | 0.91 to 0.96 | 11,700 to 13,100 | 14.3 to 14.9 | 23 |
| The root paced | 2.1 to 2.5 | 4.4 to 5.0 | 10.4 to 12.1 | 0.77 to 0.84 | 9,500 to 10,500 | 14.5 to 15.7 | 23 to 29 |

Gathering takes a third off the CPU of ordering. Syncing on the loop saves wake-ups for each epoch, and an unpaced root spends them on more epochs: its gain in
latency lies within the range of the row above. Pacing the root gives an eighth of its CPU, for about 0.3 ms at 5,000/s.

## With one writer

At c6436a4 a light load goes to few writers, the store has its journal, and writers are paced too. `bench/point --nodes 12 --workload single --prime 16
--prime-rate 5000 --warmup 1 --seconds 4 --rates 5000,200`, on the same kind of machine, **one run each**. The nodes were 20 s old, so the compilers' share is given apart. Reading the nodes' metrics
between the rates adds up to 0.3 cores.

| At 5,000/s | Ack p50 / p99 ms | Cores | Of which compilers | Wake-ups/s | Syncs/s |
| --- | --- | --- | --- | --- | --- |
| No pacing | 3.0 / 9.6 | 4.0 | 0.65 | 41,200 | 6,700 |
| **Rounds 2 ms apart** | 3.5 / 10.0 | 3.3 | 0.97 | 26,600 | 3,500 |
| The same, with `-XX:MaxInlineLevel=6 -XX:InlineSmallCode=1000` | 3.5 / 9.2 | 3.1 | 0.56 | 26,100 | 3,300 |
| Rounds 3 ms apart | 4.2 / 10.7 | 2.8 | 0.67 | 21,100 | 2,400 |
| 2 ms, and a loop that is held back does not wake for input ([patch](alternatives/rest-while-paced.patch)) | 5.0 / 10.0 | 4.1 | 1.28 | 35,600 | 5,600 |

Pacing saves a core for half a millisecond. A third millisecond saves 0.2 more for another 0.7 ms, so the period is 2. The resting loop delays the shard's answers too, and
its run had more writers, which we take to be the result of that delay. The limits on inlining may halve the compilers' work, but their cost at the peak was not measured, so they are not set.

**The aim of 2 cores is missed**: 2.3 without the compilers, from 7.9 with them. Beats, pings and scrubbing are about 0.5 of that.

**So is the aim of 1.5 ms at light load.** At 200/s p50 was 2.3 to 2.7 ms in these five runs. The nodes' timers give means of 1.05 to 1.33 ms for storing and
1.38 to 1.66 ms for ordering, of which the commit is 1.1 to 1.3. Each of the two syncs took about 0.5 ms on this disk, and not the 0.3 of the roofline. The rest is 0.2 to 0.3 ms for
each of six hops, where the roofline has 0.08: threads that have slept for milliseconds, in code that is not fully compiled yet.
