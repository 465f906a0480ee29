# What does one loop for a lane gain?

## The problem

A batch crossed three threads of a broker: one took it, one wrote each copy, and one pushed it to the reader. [Quick patches](write-path-bounds.md) had shown that these hand-offs cost a fifth of the cores.
At 500,000 messages a second, the targets were three quarters of 0.5's cores and four fifths of its median. Another was 700,000 for a minute within a p99 of 20 ms.

All figures are from idle 32-vCPU virtual machines with JDK 25, five nodes, f = 2 and `--retention 512MiB`, unless they say otherwise. No step had a violation.

## The result

Three runs of each in turn. 0.5 ran 700,000/s for only 20 s, and the new code for 60. These cores include about 0.55 for the compilers at the lower rate.

```sh
bench/point --retention 512MiB --prime 17 --prime-rate 600000 --warmup 1 --seconds 6 --rates 500000 --then='--prime 0 --seconds 60 --rates 700000'
```

| | c8f3c50e | 04493600 | Target |
| --- | --- | --- | --- |
| 500,000/s: server cores | 7.2, 6.7, 7.0 | 5.6, 5.6, 5.6 | 0.75 of them. **It is 0.80** |
| Ack p50, ms | 5.9, 5.3, 5.8 | 5.4, 4.9, 5.4 | 0.8. **It is 0.93** |
| Ack p99, ms | 13.6, 17.2, 14.5 | 13.2, 9.4, 10.6 | |
| Wake-ups a second, thousand | 45, 47, 45 | 26, 28, 27 | |
| 700,000/s: server cores | 7.6, 7.2, 7.1 | 5.6, 5.6, 5.6 | |
| Ack p50 / p99, ms | 7.9 / 20.4, 8.0 / 20.3, 8.2 / 21.1 | 6.6 / 18.0, 7.3 / 20.2, 8.1 / 39.1 | 20 ms. **One run of three held it** |

So all three targets are missed. The files were 5.0 to 5.6 GB in every run, twice what retention keeps and [where this disk slows down](size-of-the-files.md).
That is the next thing to try: up to 108 spare extents wait on each broker, and an extent stays until its last segment is trimmed. Their shares were not measured.

## Each change by itself

[A patch](alternatives/lane-switches.patch) has the switches, `bench/probe` and the plans that ran. These are single runs, whose cores leave out the compilers. Differences under 0.3 cores or 0.4 ms are noise.

| At 500,000/s | Cores | p50, ms | |
| --- | --- | --- | --- |
| Three threads | 6.9 | 5.9 | One machine, with a cluster for each row |
| The log head on the writer's loop | 5.6 | 5.1 | |
| And the pushes | 5.2 | 5.3 | |
| And the index server, which was not kept | 5.1 | 5.2 | |
| Senders read the bytes again for each frame's checksum, and then do not | 5.7, 5.6 | 5.4, 5.1 | In turns. With three threads: 6.8, 6.9 |
| Sealing looks for a file through another thread, and then does not | 0.20, 0.06 | | Only the threads concerned |

On a second machine, three threads against one loop gave 6.4 and 5.1 cores, and 6.3 and 5.5 ms. Their peaks were 943,000, and 883,000 and 1,007,000, so the disk still sets that.

**Checksums.** The trailer on the wire is unchanged, so 0.5 needs no special case. A sender joins it from the checksums in the records' headers, and reads only records under 8 KiB, once for all replicas.
That leaves four passes of the seven on the servers, and a replica's pass now checks a large batch against its publisher's own checksum. Leaving records out of the trailer, as the quick patch did, would have needed a check of each peer's release.
The broker still reads a batch twice, for the frame and for the batch. The profile puts that at 0.03 cores, and the frame's check must come before any refusal, so it stays.

**Pushes.** Only the first reader of everything is served from the lane. Its connection asks for a high lane number, which older brokers take like any other. Further readers, filters and fetches keep their loops, since they can cost any amount.

**Nothing blocks.** The log head asked the file system for its free space every 50 ms, and deleted spares when that was short. Another thread now measures ahead of need, so only a commit after a lull, or on a nearly full disk, waits for it.
A compressed batch that expands to over 1 MiB is checked on another thread too. The simulator fails any test in which a lane calls its disk.

## Where the rest goes

async-profiler's `cpu` event at 500,000/s, with the pushes still on their own thread. Of 5.3 cores, the root takes 0.8, pushes 0.6, and views, the index and keeping 1.0.

| The lanes' 2.8 cores | |
| --- | --- |
| Sending, of which the kernel's copy is 0.17 | 0.71 |
| Receiving, of which it is 0.24 | 0.47 |
| Sleeping and waking | 0.33 |
| Starting writes | 0.17 |
| Copies into the tail cache, and into the writer's chunk | 0.15, 0.06 |
| Checksums | 0.13 |
| All other Java, of which no method has 0.04 | 0.8 |

So the four copies in Java are 4% of the cores, and they stay. Half of 0.5's cores is out of reach with sockets: the system calls alone take 2.9.

The median is mostly the shared disk's. It is busy for 96% of the time, with 24,000 operations a second, and a sync of either kind takes 1 ms. Storing takes 2.4 ms on average and ordering 3.0.

## What did not pay

Switches in one cluster. None was kept.

| At 500,000/s | p50, ms | Cores | Disk operations/s |
| --- | --- | --- | --- |
| **First machine, as it is** | 5.1 | 5.6 | 24,700 |
| No pacer for writers, for the root, or for either | 5.1, 5.4, 5.2 | 5.7, 5.8, 5.8 | 24,700, 23,700, 25,100 |
| A writer does not wait for its last sync, and sends every 1, 2 or 3 ms | 5.2, 5.4, 5.3 | 6.1, 5.8, 5.7 | 25,500, 23,700, 23,700 |
| It sends when its shard has answered | 5.1 | 5.4 | 22,800 |
| One commit in flight, unless 1 MiB waits | 5.3 | 5.6 | 18,200 |
| No scrub and no hedges | 5.1 | 5.7 | 25,200 |
| **Second machine, as it is** | 4.9 | 4.9 | 25,600 |
| A node's loops hear of views only every 20 ms | 5.0 | 5.0 | 25,900 |
| All writers send at the same moments, 2 ms apart | 4.9 | 5.1 | 25,000 |
| And a replica waits up to 0.4 ms for all three | 4.9 | 5.0 | 18,100 |
| And the root cuts its epoch 1.9 ms later | 5.0 | 5.0 | 17,900 |
| Or has no pacer, with rounds 1.5, 2 or 3 ms apart | 4.6, 4.8, 4.7 | 5.2, 5.3, 5.2 | 20,400, 19,900, 19,900 |

**A wrong guess** was that the disk's operations set the median, and that rounds in step would shorten it. They took the disk from 94% busy to 77%, and the median stayed.

**Two lanes** on this shared disk cost 1.3 cores and 1.8 ms more, for the same peak. But one lane took three quarters of a core at 200 MB/s of batches, and a broker that had two threads for that now has one.
So a broker with a machine of its own gets its second lane from 8 cores, and no longer from 16. That is reasoned, and was not measured on separate machines.

## The tail

Each row is a cluster at 700,000/s after 16 s of warm-up, one after another on a third machine.

| | Seconds | p50 / p99 / slowest, ms |
| --- | --- | --- |
| As it is | 45 | 6.4 / 15.6 / 70 |
| No hedges, scrub, cutting of spares or evacuation of heavy extents, and a tail cache of a tenth of a second | 30 | 6.6 / 15.7 / 42 |
| A young generation of 192 MB, and the JVM's usual inlining | 30 | 7.9 / 28 / 58 |
| As it is, in turns with the next two | 3 | 9.4 / 29 / 42 |
| No pacer for the root | 3 | 8.9 / 19 / 36 |
| Nor hedges or scrub | 3 | 8.5 / 18 / 24 |

**The background work is not the tail.** Without all of it the p99 was the same, and the same code in a later cluster had nearly twice that. Of the first row's 14 worst turns, three had files grow or shrink by over 15 MB.
Young collections take 4 to 7 ms. The tail cache's thread takes up to 0.8 cores for some seconds when the load rises, to touch new memory. What is left is probably [the disk](disk-and-memory.md#a-stall-of-the-disk-counts-three-times), whose completions were not traced again.

**Fetching `/metrics` did not reproduce a slowest ack of 98 ms.** At 300,000/s, three fetches from all five nodes at once, the first of them cold, gave 18, 16 and 16 ms in their turns, and other turns had up to 23.
A first fetch loads about 540 classes in its node, so it may cost more where cores are short.

## What it broke

The change of timing failed three seeded tests.

- `KeepingTest` found [a lost report of a repair](bugs/overtaken-repair-report.md).
- The crowd of `PacketsTest` asked for credit for 0.21 of its batches, where 0.1 is allowed. One late packet made enough batches late to close a pool that had no queue. A pool now closes only for a queue that lasts two round trips, which had been [tried before](stalls-at-the-peak.md#probes).
  Four seeds gave 0.05, 0.04, 0.13 and 0.05 with three threads, 0.21, 0.09, 0.06 and 0.05 with one, and now 0.07, 0.13, 0.06 and 0.02. So closings are fewer, 9 against 14 in the first seed, but one seed in four is still over.
- `FleetTest` checked its outcomes while its own sender still held a batch back. The check now waits until that has been published.
