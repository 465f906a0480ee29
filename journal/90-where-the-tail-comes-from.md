# Where the tail comes from, on disk

## The problem

[05](05-main-job-speed.md) ends with a question: why is the p99 of one second 10 ms and of the next 35? The number is the
highest rate under a bound on the p99, so this decides it. All runs are five nodes on one 32-vCPU machine with one virtual disk.
Unless a line says "idle", other work ran on 13 of its cores.

## What the traces showed

The client logged each slow acknowledgement, the nodes each slow sync and each file taken or deleted, and `perf` the
scheduler and the disk's requests, all on one clock.

**The disk is a polling system, and an acknowledgement waits for about 5.5 of its rounds.** It serves requests in order, at about
13 µs each and 2.5 GB/s. With N streams that sync as soon as they can, at a cost of o for each sync, a round takes N·o/(1 − ρ),
where ρ is the share of its time that the bytes take. With 15 segments and the root's logs that fits the means:

| Messages/s | ρ | One sync, ms | Wait for the store | Wait for the order | Ack p50 |
| --- | --- | --- | --- | --- | --- |
| 400,000 | 0.5 | 1.1 | 2.5 | 3.5 | 6.7 |
| 600,000 | 0.8 | 2.6 | 7.0 | 7.4 | 13.0 |
| 700,000 | 0.9 | 5.0 | 12.2 | 10.5 | 26.0 |

**At 600,000/s the tail is the disk's bad moments, multiplied.** With no collection and no file being grown, the worst bursts were
60 to 290 ms in which every node's syncs took 9 to 19 ms, and the disk answered nothing for 3 to 15 ms at a time. A fifth less speed takes ρ to 1.

**At lower rates it was the collector, after all.** At 500,000/s, six of the 14 worst bursts had a pause in them. Five nodes paused
three times a second for 8.5 ms on average, which is 2.5% of the time, and every acknowledgement needs most of the five. They
were copying decoded epochs. [05](05-main-job-speed.md) had cleared the collector, from single runs on a drifting host. The
cure was to keep epochs as bytes, and then off the heap.

**The swings with more retention are the host's.** A C program that overwrote 15 files with synced 1 MiB writes held 2.2 to 3.1 GB/s
on 10 GB of files. On 45 GB it fell to 0.4 GB/s after 27 GB, for 25 s. That is the 150,000 messages/s that we had seen.

## Collectors

Fresh clusters at 600,000/s on the idle machine, 12 s after 15 s, forwards and then backwards. Pauses are summed over the nodes.

| | Ack p50 / p99 ms | Paused, ms | Server cores |
| --- | --- | --- | --- |
| `8569a0f`, G1 | 8.9 / 24 | 116 | 8.1 |
| Epochs as bytes, G1 | 9.5 / 28, 8.8 / 26 | 50, 54 | 7.3, 7.9 |
| The same, with 256 MiB of young generation on huge pages | 8.8 / 32, 8.4 / 22 | 0, 0 | 7.4, 8.0 |
| The same, and compiling early | 9.0 / 32 | 55, with one pause of 47 | 7.8 |
| ZGC, with a collection each second | 8.6 / 21, 8.7 / 27 | 0, 0 | 8.2, 8.3 |

None differs at this rate, so G1 stays. ZGC with no timer took 17,000 page faults a second, since it spreads over fresh memory. The heap
is now on huge pages, for the quicker exit that [12](12-the-commit-path.md) measured.

## Trying many things in one run

The host drifts by more than any of these changes. So one cluster switched between settings every 120 or 300 ms, by the machine's clock,
and the client sorted its waits by the setting in force ([patch](alternatives/switched-settings.patch)). Several clusters side by side
did not work: the idle ones scrubbed and deleted their spare files, and together they outgrew the host's cache.

| Change | Ack p50 / p97 ms, without and with | |
| --- | --- | --- |
| At most 512 KiB in a sync | 13.9 / 37 and 13.4 / 32; 6.4 / 21 and 6.7 / 28 | No gain. Smaller syncs clear a backlog more slowly |
| Direct writes in pieces of 256 KiB | 13.9 / 37 and 13.2 / 54 | Worse |
| Loops spin for 100 µs before they sleep | 6.4 / 21 and 6.7 / 21 | No gain |
| No gathering, or up to 1 MiB | 5.7 / 15 and, with 1 MiB, 8.4 / 18; 6.4 / 21 and, with none, 6.7 / 21 | 128 KiB stays |
| Two entries in flight at the root | 5.7 / 16 and 7.7 / 17 | Worse |
| Two slices in flight | 6.4 / 21 and 8.0 / 25 | Worse |
| Every follower syncs every entry | 8.8 / 29 and 9.3 / 23; 9.9 / 27 and 10.1 / 30 | Undecided, so the quorum stays |
| No copy in the page cache | 57 / 425, in a run of its own | The reader fell behind, and read 722 MB/s from the disk |

## One direct write at a time

The root's small sync makes three trips through the queue, each behind every payload in it. So each node let only one large direct
write into the queue, which costs the disk nothing while other nodes keep it busy.

| Messages/s | Without: p50 / p97 ms | With |
| --- | --- | --- |
| 550,000 | 13.9 / 37 | 11.8 / 30 |
| 500,000 | 5.7 / 15 | 5.7 / 16 |
| 550,000 | 6.4 / 21 | 6.2 / 15 |
| 600,000 | 8.8 / 29 | 8.1 / 19 |
| 620,000 | 10.5 / 39 | 9.8 / 37 |
| 600,000, as a budget of 256 KiB | 10.5 / 26 | 9.9 / 27 |
| 550,000, the same | 14.8 / 41 | 14.3 / 42 |
| 500,000, the same, with only these two cases for 100 s | 16.5 / 38 | 16.2 / 37 |

After the fourth row I was sure of it. Writes through the page cache cannot be held back in this way, since Java starts them only
inside the sync. Holding the lock through that sync was worse (7.5 / 18 against 5.7 / 16).

The longest run shows 2%, and the peak did not move (799k to 927k/s with it, 852k to 928k without). It would also cost a node with a
quick disk of its own some parallelism. So it is [not in the product](alternatives/short-disk-queue.patch).

## Fragmented memory

After 100 minutes of tests, the idle machine gave an ack p50 / p99 of 17 / 55, 49 / 956 and 26 / 83 ms at 700,000, 800,000 and 900,000/s. In runs of 60 s it gave 13 / 41 at 600,000/s and
11 / 49 at 500,000. Only 6 GB of its free memory was in blocks of 4 MiB. Small pages make more pieces of each write, and this disk is paid by the request.

So we had a program touch 104 GiB of huge pages and end, after which 96 GB was in such blocks. `fio` went from 1.1 to 1.6 GB/s, and the next run at 600,000/s gave 5.1 / 15, over 10 s.
Five runs of 60 s at 600,000 and 700,000/s then had a p50 of 6 to 7 ms.

That is one trial, and not the whole story. The very next run, at 500,000/s, gave 16 / 59 with memory still whole, so the host drifts by as much.

## What would still help

Only a smaller ρ or a smaller N. The [journal](24-one-journal-for-each-disk.md) cuts N, and with it the median. A disk for each node
does both, and a disk for the root's log (`root.dir`) takes the order out of the queue.
