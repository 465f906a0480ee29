# Where an acknowledgement's time goes at the root

## The problem

At light load p50 was 3.4 ms on disk against a target of about 2.1 ms, and five nodes used 4.4 cores for 2,000 single
messages a second. On one shared disk, each of the five voters' syncs also queues behind the payloads. The design names a
bolder root, which writes epochs straight to segments, for the case that the Raft library is to blame.

## The trace

`perf record -e sched:sched_switch -e sched:sched_waking` on five nodes at 100 messages/s, on tmpfs, at `e4e3715`, on 16
cores of a shared virtual machine. This is one acknowledgement, from the broker's wake-up on.

| At, µs | Step | Thread wake-ups on the way |
| --- | --- | --- |
| 0 | The broker takes the batch, and three replicas write it | Broker, store, disk thread, store, broker |
| 870 | The shard proposes | Shard |
| 1,030 | The leader cuts the entry and sends it four times, which takes it 440 µs | Root |
| 1,310 | Followers decode it (210 to 390 µs), write it and answer | Root, log thread, root |
| 2,160 | The leader has a majority, and applies the entry | Root |
| 2,430 | The shard and the broker answer | Shard, broker |
| 2,780 | The client wakes | Client |

Fourteen wake-ups in a row cost 40 to 130 µs each before the thread runs, and the thread then runs on cold caches. In
async-profiler's profile of the root's threads at 2,000/s, system calls were 41% and the wire codec 26%. All that runs
inside MicroRaft's message handler was 17%, and 11 of those are our state machine.

**So the library is not what stands in the way, and the bolder design was not built.** Writing an epoch to f+1 replicas takes
the same hops as the first row, which cost 870 µs against 1,400 µs for the commit. The rest of that gap is four sends
instead of two, and decoding and applying on followers. It would save perhaps 0.5 ms, for a new sealing protocol.

## What was checked

| Question | Answer |
| --- | --- |
| Does the leader sync beside its followers? | Yes. Its write starts before the first send. A follower's started only after it had applied the entry before, and now starts first |
| Is a sync one write and one flush? | Only while the log fitted its first 4 MiB of zeros. Beyond that, every sync of the first two files grew them. They now grow by up to 256 KiB. The gain was not measured by itself |
| Does an epoch wait out an earlier commit? | Half of one on average, since one entry is in flight. More would not help: a follower's syncs take turns anyway |
| Must every follower sync every entry? | No: see below |

## Syncing on a quorum only

The leader sends each entry at once only to the followers that made the last commit. Both ways ran in one cluster on disk,
switching every 2 s for 24 s, because the machine's speed drifts. It was an early form of `52af483`, and one run. The figures
are means from the nodes' timers.

| | 300,000/s: all | Quorum | 500 single messages/s: all | Quorum |
| --- | --- | --- | --- | --- |
| Raft syncs a second | 1,405 | 1,013 | 2,179 | 1,424 |
| Commit, ms | 3.29 | 3.06 | 1.21 | 1.33 |
| Wait for the order, ms | 7.22 | 6.26 | 2.33 | 2.51 |
| Wait for the payload's syncs, ms | 5.63 | 5.00 | 1.49 | 1.51 |
| Median of each second's p99, ms | 24.9 | 22.7 | 8.3 | 10.1 |

Under load it takes an eighth off both waits. At light load it lost, since it waits for two given followers and not the
quickest two of four. So an entry that follows a lull now goes to all, which leaves light load as it was: **the target of
2.1 ms is still missed.** The costs are that a follower's hiccup adds two usual commits before the others are asked, and
that two voters cannot win an election ([13](13-shorter-stalls.md)).

## The first snapshot

The first snapshot held up each voter's loop for 46 to 48 ms at 300,000/s. Saving an *empty* state took 250 to 380 ms the
first time on four crowded cores, so we took it for the cost of building codecs and loading classes. The root now saves once
when it starts, and nested records share their codecs.

## Not taken

- Huge pages for the heap and `malloc`, with two clusters side by side at a load of 50: p50 7.0 against 7.4 ms at 200/s, and
  5% less CPU. A killed node closed its sockets in 42 to 66 ms instead of 90 to 112. We left it, fearing compaction stalls
  on a machine whose memory is all page cache. That fear was not tested.
- One method handle for each record in place of reflection, which could save part of the codec's 26%. It would be slower
  at first use, which failovers and short commands pay. Not built.
- Syncing on the root's own loop, which saves two wake-ups. Beats would then wait for the disk. Not built.
