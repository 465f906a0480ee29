# What stalls the main job near the disk's limit, and where do its cores go?

**A later correction:** with `--retention 1GiB` or more, Weft's files were large enough to slow the test disk down, and BookKeeper's were not. [That](size-of-the-files.md) probably explains much of what is put down to hosts below.

## The problem

Five nodes held 500,000 messages a second with a p99 of 10 to 13 ms. A step to 700,000 then had 343 to 736 ms, one peak of three was a third lower, and 6,400/s just afterwards had 11 to 27 ms.

A build with probes logged, for each 100 ms, the longest acknowledgement, commit and pause, and the bytes discarded, read, evacuated and newly allocated. Each step's worst moments were then read off.
All runs are `bench/point --retention 1GiB --prime 18 --warmup 1` with steps of 5 to 10 s, on JDK 25 and 32 cores. Unless it says otherwise, a figure is one run, and "before" and "after" are from different hosts of one kind.

## The causes

| Cause | How it showed | The change | Before | After |
| --- | --- | --- | --- | --- |
| A collection copies into memory that was never touched | The worst moments at 500,000 and 700,000/s each had a pause, with system time in the collector's log | Touch the first heap at the start, and let it grow only for live data | Mean pause 8 to 14 ms in a machine's first run, 3 to 5 in its second | 4 to 5 in the first |
| The tail cache grows on the appending thread | Inferred: the long stalls followed steps to a higher rate. A cold client alone did not cause one (p99 16 ms) | Another thread touches each slab first | | Not measured by itself |
| Evacuation reads ahead through the other copies of an extent | Reads of 20 to 50 MB beside most bad moments at 850,000/s | It reads past the page cache | 50 to 79 MB/s read | 8 to 35 |
| Deleting an extent discards it in one request, and all writes wait | Each bad moment at 6,400/s | Cut it by a MiB at a time | p99 22 ms | 11, 11, 12 |
| Trims that catch up free more extents than the pool keeps | 400 MB discarded, and a commit of 156 ms | The surplus is cut in the same way | | Not measured by itself |

One feedback is left. Under overload trims lag, so the log takes new extents, and a disk writes those more slowly: 2.7 GB/s with 500 MB/s of them, against 3.4 with 160. That is the likely cause of the low peaks.

## The disk

The bare probe took 4.6 GB/s, and the log 3.4 at its peak. **Wrong guesses:** that the tail cache's cold memory, or its dirty cache lines, slow the device. A probe wrote from 4 MiB to 1 GiB for each writer, untouched, just copied, or copied with
non-temporal stores. All twelve kinds were alike, and on a busy machine they moved together between 3.3 and 4.4 GB/s. So 850,000/s is about four fifths of what this disk gives beside busy processors.

The root's writes wait behind the batches' in the disk's queue. So [commits of 512 KiB](alternatives/short-commits.patch) were tried, on a host that was short of processors. They were left out, since no gain showed.
Taking turns each second with commits of 2 MiB, they had a mean wait of 10.3 against 9.1 ms at 500,000/s, 86 against 133 at 700,000, and a peak of 2.31 against 2.46 GB/s.

That build and host carried only 830,000 of 850,000/s for 60 s. In steps of 5 s they had a p50 / p99 of 6.0 / 23 ms at 500,000/s, 50 / 192 at 700,000, and 3.0 / 11 at 6,400, with a peak of 909,000.
The step to 700,000 took 183 MB/s of new extents and 215 of new memory. **So a rise of the load still costs some seconds of long waits there.** The bare disk was not measured on that host.

## The cores

Over half of the brokers' and stores' samples are the kernel's, and most of those are sleeping, waking and small sends. Checksums and copies in Java are a twelfth. So only fewer hand-offs would save much.

| Variant | Cores, and ack p50 / p99 at 500,000/s | At 850,000/s | p50 at 6,400/s |
| --- | --- | --- | --- |
| **As it is** | 6.7, 6.2 / 13 | 8.4, 12 / 25 | 3.0 |
| [Appends on the broker's thread](alternatives/one-loop-for-a-lane.patch) | 5.8, 6.3 / 11 | 7.5, 16 / 210 | 3.0 |
| Pushes on the broker's thread, and one thread for the collector | 5.9, 6.2 / 16 | 7.0, 15 / 54 | |
| A second commit only from 256 KiB | 6.9, 7.9 / 237 | Fell behind, into the feedback above | |
| Only from 1 MiB, and a third from 4 | 6.1, 6.3 / 11 | 7.9, 19 / 102 | |
| All rounds paced at 0.7 ms, not 2 | 6.6, 5.1 / 12 | 7.6, 14 / 52 | |
| Loops spin for 0.7 ms before they sleep | 14.6, 5.9 / 13 | 14.7, 12 / 46 | 5.2 |

Sharing a thread saves an eighth each time, but one thread then bounds a broker, so it was left out. No variant comes near three cores.
Spinning was expected to shorten a light load's wait, and lengthened it. The likely cause is that the kernel finishes a durable write on the processor that spins.

On separate machines packets cost more than bytes. [Three rounds in flight](alternatives/three-rounds-in-flight.patch) for a writer that spreads would save some, but took `FleetTest`'s p99 from under 60 ms to 71.
The simulator charges nothing for a packet, and real machines were not tried.

## Had the main job become slower?

The single runs above were worse than 3eaf2a6d's, which had 5.0 / 11 ms on 5.7 cores and a peak of 1,040,000. We suspected the pacers, the status timers and the store. **It was nearly all the host.**
These are three runs of each commit in turn on one host, with [switches](alternatives/switched-rounds.patch) in the later one. The rows at 500,000/s are of the fifth step.

```sh
bench/point --retention 1GiB --prime 14 --prime-rate 600000 --warmup 1 --seconds 3 --busiest 5 --stages --rates 500000,500000,500000,500000,500000,6400,0
```

| | 3eaf2a6d | efd8b1fe |
| --- | --- | --- |
| 500,000/s: ack p50 / p99, ms | 6.2/44, 5.2/27, 5.9/27 | 6.2/13, 5.7/11, 5.0/9.1 |
| The same in the first step | 5.4/14, 6.0/15, 5.8/28 | 6.4/17, 6.5/13, 5.5/11 |
| Server cores | 6.7, 6.2, 6.5 | 6.4, 6.3, 6.1 |
| Mean wait to be stored, and ordered | 2.9 + 3.3, 2.1 + 2.8, 2.5 + 3.1 | 2.5 + 3.2, 2.2 + 2.9, 1.8 + 2.5 |
| Mean sync of batches | 1.07, 0.87, 1.04 | 1.03, 0.90, 0.72 |
| p50 at 6,400/s | 3.2, 2.6, 3.0 | 3.3, 3.0, 2.4 |
| Peak, thousand/s | 900, 877, 935 | 827, 915, 1,067 |

The disk's sync drifted between 0.72 and 1.27 ms, and each tenth of a millisecond moved the median by about 0.35. So compare only steps with a like sync.
The cores also count the compilers, which fell from 0.4 to 1.0 in the first step to under 0.4 in the fifth.

The switches were tried in steps two to four. None lowers both the wait and the cores, so the periods stay.

| At 500,000/s | Ack p50 | Mean sync | Cores of brokers, stores, root and pushes |
| --- | --- | --- | --- |
| **Rounds 2 ms apart** | 6.2, 5.7, 5.0 | 1.03, 0.90, 0.72 | 5.5, 5.4, 5.2 |
| Epochs 0.8 ms apart, as in the next two | 6.6, 6.8, 5.3 | 1.12, 1.10, 0.82 | 5.5, 5.7, 5.5 |
| Appends 1 ms apart with two in flight, and no pause in the client | 5.7, 5.5, 4.7 | 1.00, 1.05, 0.80 | 6.0, 5.7, 5.7 |
| Appends 3.4 ms apart, and a second commit only from 1 MiB | 6.1, 5.8, 5.5 | 0.97, 0.89, 0.88 | 5.5, 5.2, 5.1 |

One small loss was real. The median exceeded the two mean waits by 0.2 to 0.75 ms, against -0.3 to 0.6 before, and -0.2 to 0.3 without the [client's pause](publishers-packets.md).
That pause lets small batches share packets, but one of 64 KiB fills its own. So a loop with large batches no longer pauses.
In the simulator, batches of 40 KiB that come every 0.15 ms left six or seven at a time, and now each leaves at once. We expect 0.25 ms from that, but it was not timed by itself.

## Space and replay

In 15 s of a light load, five nodes' segments took at most 187 MB at 3,000 single messages a second, and 319 MB at 6,400 in batches. Release 0.3 took 185 and 322.

A cold replay of 2 GB ran at 1.75 and 1.78 GB/s, reading 1.46 times its bytes. Past the page cache it read 1.16 times, at 1.76 and 1.77, or 1.83 with sixteen disk loops in place of four.
From the page cache it ran at 2.26, so reads stay cached. On another host it had 1.52 and 1.60, against 1.78 and 1.69 for release 0.3, so it is still a tenth slower.
