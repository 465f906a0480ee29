# What was left to gain on the main job in 0.7?

[Where the time goes](where-the-time-goes.md) named three things: a broker's frames for each batch, the wait for ordering, and the tail of `single`.
Figures are from idle 32-vCPU AMD EPYC virtual machines with JDK 25, five nodes and f = 2, unless they say otherwise. No run had a violation.

## What the ways to catch up cost it

Nothing that shows. These are three runs of each in turn, at 7f1683ffa.

```sh
bench/point --retention 512MiB --prime 15 --prime-rate 600000 --warmup 1 --seconds 6 --rates 500000
```

| | 0.6 | Now |
| --- | --- | --- |
| Ack p50 / p99, ms | 4.9 / 10.4, 4.9 / 9.5, 5.4 / 10.2 | 4.9 / 10.2, 4.6 / 9.0, 4.8 / 9.5 |
| Server cores | 5.8, 5.5, 5.8 | 5.6, 5.6, 5.6 |

## A broker's frames

Probes of replicas and their answers were 1.77 of a busy broker's 9.37 frames for each batch. A writer now probes a replica only five times a second while it takes its usual time, which leaves 0.23 and 7.82, as counted in the simulator.
It costs this: on a busy cluster, a frozen replica is first probed after twice the usual time of an append, and not after 10 ms.

The same patch had been taken out of 0.6, since `SlowNodeTest` and `PushbackTest` failed with it. Both pass with it now, unchanged. Those failures were never traced, so they may return with another shift of timing.
The rest is near one frame for each batch and peer.

## The tail of `single`

The guess was that one busy loop for each broker makes the tail, so that a second lane would shorten it. **It does not.** Cells are each run's ack p50 / p99 in ms, at c9ac153d. The first run's host took processors away.

```sh
bench/point --retention 512MiB --set lanes=2 --workload single --prime 16 --prime-rate 300000 --warmup 1 --seconds 6 --rates 300000,450000
```

| Messages/s | One lane | Two |
| --- | --- | --- |
| 300,000 | 9.2 / 30, 6.7 / 21, 6.6 / 17 | 34 / 79, 8.4 / 30, 9.0 / 27 |
| 450,000 | 14 / 53, 8.9 / 29, 8.6 / 26 | 110 / 2,072, 12 / 37, 12 / 49 |
| Server cores there | 7.3, 7.0, 6.7 | 9.0, 8.3, 8.2 |
| Syncs a second, thousand | 9, 12, 12 | 5, 14, 14 |

So opening lanes by a loop's measured use was not built. On quiet hosts one lane's p99 is 26 to 29 ms, where [0.5 had](final-figures-of-0.6.md) 30 to 35 on another day.

A profile of the lanes at 200,000/s, on a busy machine and tmpfs, is flat. Sending takes 24%, receiving 10%, sleeping and waking 6%, copies 5% and checksums 2%. No method of Weft has 1% by itself.
A lane's cost hardly follows the load, since its turns grow: 0.44 cores there, and 0.78 at 450,000/s. What stands in the way is five turns and two syncs in a row for each message.

## The wait for ordering

Nothing was changed. Among [450 brokers](machines-of-0.7.md) at 1.5 M messages a second, with a bare round trip of 2.3 ms, the usual batch waited 14.9 ms:

| Part | ms | The least |
| --- | --- | --- |
| The root's commit | 3.7 | 3.1: a round trip and a sync |
| The rest of the shard's commit: the way to the leader and back, the pacers, and a slice's storing if it is large | 7.4 | 2.3, or 5.7 for a stored slice |
| From the broker to the shard and back, with the link's pacer | 3.8 | 2.3 |

That is 1.3 to 1.9 times the least. The pacers are the difference, and [they save packets](ordering-rounds.md), which are what those machines lack.

## Large files

The stalls of seconds were [half the load generator's, and half a fair queue at a saturated disk](bugs/large-files-stall-publishers.md).
