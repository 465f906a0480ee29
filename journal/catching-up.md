# Why did thirty late groups stop all the others?

**The problem.** Thirty of 300 groups start 60 s behind. They should gain at 80% of the headroom, and the others' waits should stay within 1.5 times their usual.
The first measurement was a collapse: `bench/groups --retention 10GiB 'groups 120000 --late-readers 30 --warmup 60 --seconds 25'`, at 747ea8ba, on 32 cores of a starved host.
The late groups lost 21 s in 25, the ack p99 rose from 48 to 620 ms, and the others' longest delivery from 87 ms to 12 s.

With 64-byte messages in memory, 30 groups made up 40 s at once. That looked like an alibi for the index, but showed a fault of the benchmark: a late reader had fetched up to its buffer during the warm-up. It no longer does.

## Causes

| Cause | How it showed | Change |
| --- | --- | --- |
| A subscriber that falls behind stays at its feed server. That fetched its replay on the connections of the shared tail, and replicas pace a whole connection | Simulated, with the budgets spent: a subscriber that had paused for 1 s got next to nothing afterwards. Now it is back within 2 s | Pulls over 3 s behind have connections of their own, and the others are not paced |
| Each single message was a request to the disk | The disk loops slept 24,000 times a second, on a disk that takes 37 µs a request | The second short read in a piece reads all of it |
| Replays filled every disk loop and its memory, and were silent meanwhile, so readers asked the other replicas too | Read in the code. A delivered byte cost 3.9 on the links, where 2.1 is usual | Replays take turns at half of the loops, and are told to wait |

These are single runs at 50,000 a second with 128 groups, of which 30 were 25 s late, on a machine that others kept busy. Its waits are noise, so the bound of 1.5 is not shown. The last two changes were not measured apart.

| Build | The slowest late group gained | Sleeps of the disk loops | Their CPU seconds |
| --- | --- | --- | --- |
| Before | 5 s in 12 | 320,000 | 15.8 |
| After | All 25 s in 8 | 41,000 | 7.6 |

## Options that were not built

| Option | Why not |
| --- | --- |
| Read through the gaps of each fetch | Copies 64 times the wanted bytes for each reader, even from the page cache |
| Read a whole piece at the first short read | A rare topic would read a hundred times its bytes |
| Charge the budget for each range | Protects the disk, but at the budget's floor the late groups would lose ground |
| Tell a replay by the shared tail's position | After a stall that ends every pull there is no tail, and that is when it matters |

## One client on a nearly full link

On [48 brokers](forty-eight-brokers.md) a client's twelve readers fell behind retention. The budget cannot explain that, since its floor is half as much again as all readers take together.
A simulated client with twelve readers, 16 brokers and 64 MB/s was paused for 2 to 5 s. On links of 85 and 74 MB/s it gained 0.3 and 0.14 s a second, which is nine tenths of what they allow.
But within half a second of the tail it was sent up to 1.7 times what it needed, in some seconds.

**Open.** With no pushes that waste is gone, and so is the lag. With them, a client that needs 86% of its link stays 0.1 to 0.5 s behind, also since late pushes are awaited for longer.
A lag that grows until retention overtakes it was not reproduced.

## A cold replay

These are 2 GB after a restart, in a new process, on a starved host: two replays on each of three clusters, in GB/s.

| Build | Cold | From the page cache |
| --- | --- | --- |
| Release 0.3 | 1.81, 1.81, 1.85, 1.79, 1.69, 1.77 | 1.99, 1.90, 2.01 |
| 747ea8ba | 1.19, 1.19, 1.13, 1.29, 1.30, 1.39 | 1.73, 1.67, 1.82 |

So it is three tenths slower there, and **that is not mended**. I first suspected the new client's start, but crossing the releases' clients and servers showed only noise. This is what a replay of 1.5 GB asks of the disk, which others used too.

| Build | Bytes read for each replayed | Requests |
| --- | --- | --- |
| Release 0.3 | 1.15 | 2,400 |
| Through the page cache, which stays | 1.5 | 7,000 |
| Past it | 1.2 | 13,000 |

A copy lies in runs of about 120 KB between other copies, so reading ahead wastes bytes, and not reading ahead costs requests. At 37 µs a request and 0.21 ms a megabyte, both take 0.3 to 0.4 s longer than 0.3's files, which is about the gap.
A cure would have to change the layout: put each commit's first copies side by side, and read them in one request across segments.
