# One table for a shard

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
