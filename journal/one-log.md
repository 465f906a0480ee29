# How does one log for each disk serve every load?

## The problem

An append had three ways to become durable. At 500,000 messages a second it paid two syncs and a hand-off, and [freed files](freed-files.md) were deleted and grown again.
[One log beat a file for each segment](segment-files-or-log.md). But a log pads each commit to a block, so a trickle writes 15 to 22 times its bytes. And it mixes segments that are deleted at different times.

## Where sparse extents go

These options were reasoned through. Only the last was built.

| Option | What is wrong with it |
| --- | --- |
| A cold head that takes the live bytes | Space comes back only by extents, and a torn rewrite must be told from its source, which needs a second checksum |
| A whole file, once the segment has closed | A segment may be open for 10 minutes, which is 2.4 GB of padding at 1,000 commits a second |
| A file that holds a prefix of the segment | Moving a prefix thins out earlier extents, and their segments follow, back through the whole log |
| **A file with holes for what is still in the log** | Two extents share a block of the file, so the later one must carry it over |

With the last, old files need no migration, and repair writes the same format.

## What each change gained

Five nodes, f = 2, JDK 25, 32 cores, in turn with 3fb06fa0. The command is `bench/point --retention 1GiB --warmup 1 --rates 500000,850000,0,6400`.
The first pair has `--prime 14 --prime-rate 400000 --seconds 4`. The second has `--prime 12 --prime-rate 600000 --seconds 3`, another host, and the release's other changes. Cores include the compilers.

| Each run | 3fb06fa0 | The log alone | 3fb06fa0 | In the end |
| --- | --- | --- | --- | --- |
| 500,000/s: p50, ms | 12.9, 10.9, 13.6 | 7.7, 6.3, 6.0 | 10.8, 12.3, 15.4 | 8.8, 7.9, 7.2 |
| p99 | 36, 51, 66 | 59, 18, 18 | 22, 42, 75 | 28, 16, 18 |
| Server cores | 7.2, 6.3, 6.3 | 7.0, 6.1, 5.9 | 7.0, 7.0, 6.4 | 6.5, 6.3, 6.5 |
| Discarded MB/s | | | 87, 188, 160 | 24, 11, 25 |
| 850,000/s: p99 | 1,215, 137, 982 | 3,258, 3,131, 2,689 | 212, 140, 1,577 | 270, 1,062, 135 |
| Peak, thousand/s | 737, 908, 767 | 836, 824, 764 | 791, 968, 858 | 881, 773, 861 |
| 6,400/s just after: p50 | 3.4, 2.6, 2.6 | 3.0, 2.6, 2.9 | 3.0, 3.2, 3.5 | 3.3, 3.3, 3.3 |
| p99 | 39, 11, 22 | 39, 54, 24 | 24, 18, 57 | 9, 7, 9 |
| Cold replay of 2 GB, GB/s | | | 2.08, 1.96, 1.82 | 1.60, 1.59, 1.57 |

So waits are shorter, the peak is no higher, and a cold replay is a fifth slower. That reads 1.45 times its bytes in requests of 300 KB, against 1.13 times in 870 KB, since an extent also holds the copies that other replicas serve.
The replay is the step `cold` of `bench/reads`, with `--cold-messages 2000000` and without its `fio`.

Most of the next changes were switched in running clusters, [as this patch does](alternatives/switched-log.patch). "Busy" is a machine with other work on it.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| A second commit in flight. Peak, busy | 922, 786, 836 | 1,008, 911, 890 | Yes |
| A third and a fourth, from 1 MiB. Peak, always measured second | 818, 711, 813 | 881, 773, 861 | Yes |
| Commits of up to 2 MiB, not 1. Peak, busy | 879, 788, 848 | 1,008, 911, 890 | Yes |
| Few writers under a heavy load. Peak, busy | 886, 776, 922 | 778, 718, 884 | No |
| The same, p50 at 500,000/s | 21.9, 14.7, 5.0 | 29.4, 17.3, 8.4 | |
| Few writers at 5,000 single messages a second on twelve nodes. Syncs a second, one busy run | 14,600 | 2,700 | Yes |
| Old extents through the page cache. Cold replay, then repeats, one busy run | 1.47, 2.54, 2.09 | 1.80, 3.40, 3.09 | Yes |
| Appends on the broker's own thread. p50 at 500,000/s, one run each | 14.7 | 5.0 | No |

The last pair proves little, since the host took far more from the first run. It would also leave a broker one thread where it has two, which was not measured on separate machines.

With 3,000 single messages a second for 20 s, five nodes' segments took at most 252 MB, against 240 in 0.3. Light extents then went from 4 MiB to 3, and that was not measured again.
Under `dispatch` at 300,000 a second, under 1% of the bytes were written twice. Serving 30 clients from the tail cache took 1.3 cores, where `sendfile` had taken 1.6, in one busy run each.

## What failed, and wrong guesses

- That the peak would follow the prototype's. The disk takes 2.5 to 2.8 GB/s from the log with its queue full, and the bare probe gets 3.7 to 4.3 on a machine of the same kind. The cause was not found. Large buffers now lie on huge pages alone, which was not measured by itself.
- That fewer syncs would save cores. About 30% of the samples are threads going to sleep and being woken, and a quicker disk makes more rounds.
- At first an idle segment's last block stayed where it was, so each one kept an extent. Now each new extent carries them all, and an idle head moves them to an empty file.
- Taking the latest spare let a trickle keep a burst's files for good. A head now takes one that fits its load.
- Padding made a nearly full disk seem full. Light extents now shrink with the free space.
- Ending an extent after half a second of silence had about half of a bursty load with crashes written twice. Now only its average rate counts.
- Extents are not filled ahead of need, as a log without retention would then write everything twice. So their first use is slower.
- The simulator keeps a folder's changes in order, so its tests still pass if an evacuation does not sync its file's name.

Not tried: having a replay take all of an extent's segments from one replica, which would make its reads sequential.

## Evacuation and starts, as of 0.6

The store also evacuates a kept extent once a good part of that has been deleted. Evacuation must not rewrite a block either. So each block of a segment's file belongs to exactly one extent. Suppose that a segment's file would be 6,000 bytes long when an extent ends.
The first 4,096 bytes are a whole block, and are evacuated. The other 1,904 are *carried over*: the segment's first entry in the next extent repeats them, so that extent has the whole of the second block.
A segment's last block is evacuated only when the segment takes no more appends.

A start's scan goes on past a damaged or torn commit. That is safe because a segment's bytes never change, so any entry that passes its checksum is right. A file that a start cannot read is tried again every 2 s. When that succeeds, the broker takes a new [inventory](../docs/internals/repair.md). Deletions are not recorded. A start may find parts of deleted copies, and it deletes them again.

Releases up to 0.3 wrote a file for each copy, beside a journal. A start replays such a journal once, and then reads the files as they are.
If the replay fails, as on a full disk, those copies count as missing until a later try succeeds.

Direct writes leave nothing in the page cache. The store therefore keeps the buffers of its recent commits in memory, and serves readers that keep up from them.
Older bytes are read on other threads, so neither appends nor those readers wait behind a replay. Replays take turns at half of those threads.

What a disk's test finds decides what an error costs:

| Finding | Result |
| --- | --- |
| The test passes, but one file cannot be read or synced, or a check of it hangs for 20 s | Only the copies in that file count as lost |
| The test passes, but after an error no new file can be made, as without inodes | The disk counts as full until one can |
| Writes wait and none ends, or none of those with batches | The disk gets no new copies for now |
| The test keeps failing, or hangs | All of the disk's copies count as missing, and it takes no new ones. The node's other roles go on |
