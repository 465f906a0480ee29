# How much can one shard order?

## 26. A shard's tables

**Problem.** One thread should take 5 M descriptors a second for 1 M publishers, at 256 bytes for an idle one. That is
200 ns each, and a small Java program measured a dependent read that misses the caches at 150 to 290 ns on this machine
while it was busy. Independent misses cost 6 to 11 ns each. So the design is about misses.

**Choices.** The alternatives in this list were not built.

- The identity contains its slot, so there is no hash table of publishers. The serial beside it is never used again.
- Tables are per bucket, so that a bucket can be checkpointed, loaded and dropped alone. The cost is three more cache lines
  of array headers and fields on each descriptor's path, which a profile does show (`Publishers.touch`).
- Outcomes are rings in one array for each bucket, compacted by copying. A linked list would make a repeat cost a walk of
  the window, and after a failover everything is a repeat.
- Positions are not written back at the grant. Outcomes keep an offset, and the checkpoint round resolves them (`Grants`).
- Rows are read 128 at a time ahead of their use (`Prefetcher`).

**What the profiles found.**

1. A counter's compare-and-set for each held batch, and many samples on a line that does almost nothing. I took the latter
   for the fence that G1 puts behind storing a reference in an old object: the reused `Descriptor` held its `Session`. Both
   went in d4e507b (figures in entry 25). That line's share fell from 18% to 8%, so the explanation is only partly confirmed.
2. Replay did not prefetch, so a standby was nearly as slow as its shard and could have fallen behind. With `--uniform`, its
   CPU for each descriptor went from 604 ns (shard: 753) to 360 ns (shard: 686) in b180b72.
3. `-XX:+UseTransparentHugePages` gave 1.60 M/s against 1.13 M/s in one pair of runs with `--uniform`, and no gain in an
   earlier pair without. One other run with it fell to 0.59 M/s with 14 M descriptors sent back. Its logs were lost and
   the cause is not known. It is not on.

**Memory.** With 1 M open publishers, `jcmd GC.class_histogram` on the owner showed 95 MB of `long[]`: 95 bytes each. The
standby keeps a second copy.

## 28. Slices inside the epoch, or by reference

**Problem.** An inline slice costs two syncs and puts its bytes through the root. A stored one costs three and does not.
Both are in the product, so the question is where `shard.inline.bytes` should lie.

**Measured** at b180b72, on disk, f = 2, with a machine load of 40 to 65 on 32 cores from other work, one run of 4 s each:
`weft bench ordering --publishers 10000 --rate R --set shard.inline.bytes=B`. Grant p50 / p99 in ms.

| Descriptors/s, one shard | Stored (64) | Inline (4MiB) |
| --- | --- | --- |
| 10,000 | 17.0 / 56 | 9.3 / 34 |
| 100,000 | 16.9 / 65 | 7.0 / 25 |
| 400,000 | 12.0 / 51 | 15.8 / 112 |
| 1,000,000 | 111 / 586 | 1,065 / 1,196 |

With no limit on the rate, a threshold of 16 KiB gave 1.71 M/s with the busiest root thread at 21% of a core, and all inline
gave 1.42 M/s at 48%.

So the crossover lay between 100,000 and 400,000 descriptors a second. Slice sizes were not recorded. With 16 slices in
flight and 31 bytes a batch, that works out at roughly 1.5 to 10 KiB. **A wrong guess:** the first default was 16 KiB. With
`--shards 4 --threads 1 --rate 1600000`, alternately:

| Threshold | p50 | p99 |
| --- | --- | --- |
| 4 KiB | 8.2, 12.2 | 36, 56 |
| 16 KiB | 14.4, 20.9 | 96, 69 |

**Choice.** 4 KiB, about 130 batches. It also caps what a shard sends through the root at 64 KiB for each commit's round
trip. It cost the shard's thread about 40% more CPU in those runs, for writing its slices. The figures are noisy, and the
crossover should be measured again on a quiet machine.

## 29. Where one shard breaks

**Method.** `weft bench ordering` (ordering only) with 1 M Zipf publishers, five nodes, f = 2, on tmpfs, at b180b72, one run
of 4 s each. The load is closed loop with 65,536 descriptors in flight for each shard, so the latency is mostly queueing.
The machine was shared with other work throughout, at a load average of 50 to 70 on 32 cores.

| Shards | Descriptors/s | Grant p50 / p99, ms | Held | Busiest root thread |
| --- | --- | --- | --- | --- |
| 1 | 1.97 M | 31 / 49 | 33% | 16% of a core |
| 2 | 3.57 M | 32 / 64 | 35% | 21% |
| 4 | 4.66 M | 48 / 121 | 37% | 19% |

No run had a violation.

**What it shows.** One shard breaks at its own thread, which was 90% busy at 454 ns a descriptor. With four, the first
shard's thread got only half a core, so that row measures the crowded machine. The root's work did not follow the batches: it
was higher (35 to 44%) at 10,000 descriptors a second, where slices are many and small.

**Missed.** The aim is 5 M/s for one shard and 50 M/s in all. Neither was reached, and nothing was measured on a quiet
machine. With `--uniform`, perf put 35% of the shard's thread in prefetching and 19% in the kernel, and no other method above
8%. The next things to try are huge pages, one table for the whole shard in place of one for each bucket (entry 26), and
smaller descriptors.

Kestrel's tiny-batch case, 1 to 2.7 M descriptors a second, is thus at or beyond one shard's limit as measured, and the
default is four.

## 75. Outcomes in the publisher's row

**Problem.** One shard should order 5 M descriptors/s (entry 29). In a profile of `weft bench ordering`, the largest frame
was the read ahead of outcome rings, at 14%, and that of rows had 9%.

**Method.** CPU time of the busiest two shard threads for each descriptor, with 1 M publishers on tmpfs, at a load of 110 to
150 on 32 cores. Rates were 0.5 to 1.3 M/s, and say nothing.

| Attempt | Owner, ns | Without it | Standby, ns | Without it |
| --- | --- | --- | --- | --- |
| A ring of two inside the row, run side by side twice | 626, 618 | 569, 591 | 252, 248 | 209, 215 |
| `-XX:+UseTransparentHugePages -XX:+UseCompressedOops`, alternately | 663, 708 | 758, 701 | 228, 215 | 274, 287 |

**The ring in the row lost,** and is `alternatives/outcomes-in-the-row.patch`. It was meant to save a quiet publisher's second
miss. Why it did not was not established. Rows grow from 64 to 96 bytes, and every use of a ring gains a branch that is hard
to predict.

The two options took a fifth off the standby, and nothing clear off the owner. The shard is unchanged, and the target is missed.

## 77. One table for a shard

**Problem.** One shard should order 5 M descriptors/s for 1 M publishers, and did 2.0 M/s on a machine of its own. A third of
its thread went to reading ahead: 11% outcome rings, 10% rows, and 8% the three objects in front of each bucket's rows.

**Method.** A dependent read that missed the caches took 230 to 390 ns here and independent ones 12 to 21 ns each, from 16 MB
on, so only a core's own 1 MB counts. The same code ran twice as fast on one virtual CPU as on the next, so the first
comparisons, on different cores, were worthless. The ones below drive `Orderer` and `Slices` in one process with no sockets,
all variants at once on one core, and give the median CPU time. That harness replaced `Proposer` with a stub and is not kept.

| Variant | ns for a descriptor |
| --- | --- |
| A table for each bucket (e4e3715) | 390 |
| One table, the newest outcome in the row, and rings taken and given back (ce9a81a) | 304 |
| The same, reading a row's array once in each method ([patch](alternatives/rows-in-locals.patch)) | 320 |
| That with `-XX:+UseTransparentHugePages` | 282 |

`weft bench ordering --warmup 8 --seconds 5` on tmpfs, on a machine of its own, one run each:

| | 40f8c18 | ce9a81a |
| --- | --- | --- |
| One shard | 2.04 M/s | 2.58 M/s |
| One shard, huge pages | 2.06 M/s | 2.44 M/s |
| `--shards 12 --threads 1` | 13.3 M/s | 15.0 M/s |

**Choice.** One table. A bucket's slots lie in runs that double, cut from a few large arrays, so a row never moves and finding
it reads only a small index. One growing array was not built: it would copy 64 MB in the middle of a turn. The cost is up to
twice 64 bytes for a publisher, where it was one and a half times. Checkpoints and slices are unchanged.

Rings were at first still compacted within each bucket, and `Publishers.grow` then missed the cache on the array's length. Now a ring
exists only while a publisher has two outcomes or more, and the one that was freed last is used next.

Huge pages stay off, since the real run did not confirm them.

**Wrong guesses.**

- async-profiler gave `OpenSegments.isOpen` up to 14%. `perf` found no hot instruction there, and remembering the last
  segment did not move that share.
- Netty's bounds checks: turning them off saved 5%.
- The accessors of a row looked like 40% of the work, and taking them out gained nothing.

**Why 5 M/s is out of reach of this design here.** With 1,000 publishers, all in the cache, the same harness takes 120 to
160 ns at best, and the kernel adds a tenth. That leaves no room for the two or three misses that a descriptor needs.

**Tried and left.**

- A smaller `--window` gives no more: at 8681b02, on a slower host, 16,384 gave 2.10 M/s at a p50 of 6.9 ms, and 32,768 gave
  1.91 M/s at 16 ms. With 32,768, 8 shards gave 13.3 M/s and 16 gave 17.8 M/s, where the busiest had only 0.59 of a core.
  So one machine of 32 virtual CPUs is full at a third of the aim of 50 M/s.
- Sorting a whole turn's descriptors by publisher would keep rows hot and undo most holds. With the sort done for free, the harness went from 381 to 279 ns,
  for turns of 12,000. That is the most it could give, and only at a latency of tens of milliseconds.

**Holds stay bounded.** With `--gap 500 --window 1000000` on one node, a million descriptors pressed on gaps of half a second. The
shard was seen to hold 198,250 at most, which is the three quarters of `shard.holds` that busy publishers may use, and no grant was wrong.
