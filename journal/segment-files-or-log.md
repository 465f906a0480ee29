# A file for each segment, or one log for each disk?

## The problem

Release 0.3 held about 200,000 messages a second within 20 ms, on a disk that takes six times as much. Each large append needed two syncs, the first copy went through
the page cache, and files were deleted and grown again. Either the files had to be mended, or a log had to replace them.

All runs are of five nodes with f = 2 and JDK 25, on idle machines of 32 vCPUs, with the variants in turn. Compare only within a table. Latencies are the ack's p50 / p99 in ms, and every run is listed.

## Mending the old store

[The patch](alternatives/padded-appends.patch) switches each change on by itself: `bench/point --retention 1GiB --prime 9 --prime-rate 350000 --warmup 1 --seconds 4 --rates 400000`.

| Change | Latency | Server cores |
| --- | --- | --- |
| None | 9.8 / 26, 10.1 / 35, 8.4 / 21 | 6.2 to 6.7 |
| Appends of 32 KiB or more are padded to a block, and so need no tail file | 7.4 / 48, 7.9 / 57, 6.0 / 29 | 5.9 to 6.5 |
| Up to 32 spare files | 11.3 / 27, 9.3 / 25, 8.8 / 24 | 5.9 to 6.5 |

Padding takes a quarter off the median. Its p99 was worse in every round, which was not traced. Spare files gained nothing in runs this short, against our guess. The host was short of processors in the first two rounds.

## The two stores

[The files](alternatives/segment-files.patch) are recycled, written directly through the same asynchronous call with two writes in flight, and read from the same tail cache. The writer pads every append.
They are built only for measuring: a start does not find them, and segments that are not batches stay in the log. In the next table the log is its first version, before any tuning.

```sh
bench/point --jvm=-Dfiles=true --retention 1GiB --prime 12 --prime-rate 400000 --warmup 1 --seconds 4 --rates 500000,800000,0,6400 \
  --then='--workload single --prime 3 --prime-rate 100000 --rates 100000,5000'
```

| Messages a second | Files | Log |
| --- | --- | --- |
| 6,400, just after the peak | 2.6 / 6, 2.4 / 18, 2.5 / 6 | 2.7 / 22, 2.5 / 54, 2.9 / 10 |
| 500,000 | 6.3 / 14, 7.3 / 34, 6.5 / 21 | 5.5 / 15, 5.5 / 16, 6.3 / 21 |
| 800,000 | 267 / 4,366, 63 / 275, 29 / 139 | 12 / 118, 106 / 946, 101 / 864 |
| Peak, thousands | 531, 884, 789 | 892, 858, 867 |
| 100,000 single | 3.5 / 12, 4.0 / 46, 3.3 / 69 | 3.9 / 29, 4.1 / 46, 3.3 / 14 |
| 5,000 single | 2.8 / 12, 3.0 / 17, 2.8 / 6 | 3.0 / 9, 3.1 / 90, 3.1 / 14 |

The patch's `bench/stores` replays 2.6 GB from nodes with 1 GiB of heap. Its `FewOperationsProbe` has five writers of small records on simulated disks, and the cells are medians of three seeds.

| Case | Files | Log |
| --- | --- | --- |
| Replay, GB/s | 1.76, 1.80, 1.84 | 1.63, 1.72, 1.72 |
| 3,000 operations a second | 0.8 / 3 | 0.7 / 3 |
| 500 | 12.4 / 20 | 6.1 / 14 |
| 150 | 34 / 67 | 21 / 73 |

## The choice

The log. It is a little quicker at 500,000 a second and at the peak, though the ranges overlap, and its median is about half on a disk with few operations. It replays 5% slower, and had the worse tail just after a peak.
What decides is the padding. In a segment's own file it is part of the offsets, so a lone message keeps a block for good. Files would need the journal again for light loads, and so two ways to make an append durable.
