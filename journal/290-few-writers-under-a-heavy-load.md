# 290. Few writers under a heavy load, on one machine

## The problem

Entries 90, 202 and 276 had ended with "the host's noise". At 700,000/s the main job had an ack p50 / p99 of about 15 / 35 ms, and
twelve nodes fell behind at 400,000 single messages. We did not know how far that was from what the disk allows.

## The roofline

[A C program](alternatives/switched-writers.patch) makes only the disk's requests: W writers with three streams each, and behind them a root with three small
syncs, open loop. Each cell is the range of six medians, on a quiet 32-vCPU machine at 700,000/s. One run of the six had a bad spell, which is the 7.3 and its 16.

| Layout | Streams | Ack p50 ms | p99 |
| --- | --- | --- | --- |
| Five writers, as Weft had | 15 | 3.2 to 4.8 | 5.7 to 11 |
| The same, all direct | 15 | 3.0 to 7.3 | 5.2 to 16 |
| The same with no inode writes, which nothing documents | 15 | 2.5 to 4.2 | 4.1 to 7.8 |
| One file for each node, with a region for each stream | 15 | 2.3 to 3.5 | 4.3 to 6.7 |
| Two writers | 6 | 2.3 to 2.7 | 4.1 to 5.1 |
| One journal for each node, as the stored format | 5 | 1.9 to 2.5 | 3.0 to 4.3 |
| One writer | 3 | 1.9 to 2.4 | 3.4 to 4.8 |

**A wrong guess:** that the inode and the flush were the cost. It is the number of streams. The disk takes about 230 µs for a MiB from huge pages (400 from small ones), and
each stream always has a request waiting. So a round of N streams takes N × c / (1 − ρ), where c is the fixed cost of a sync and ρ the part of the time that the bytes take.

Weft, on the same machine in the same minute, took four times as long as its own row. We added what the model lacked, one thing at a time (p50, three runs):

| The model, with | ms |
| --- | --- |
| Nothing more | 3.8, 4.1, 3.5 |
| New bytes in each write | 4.9, 4.5, 4.0 |
| Appends that share a block with the last | 4.0, 4.3, 4.8 |
| Files that were first grown in small steps | 4.6, 4.7, 4.3 |
| All three | 5.6, 7.0, 5.8 |
| All three, while Weft carried 700,000/s on tmpfs beside it | 9.6 on a quiet host; 18.5 and 31.5 while the host was short of processors |

Weft's own p50 on tmpfs was 3.2 ms in the quiet run. So nothing is hidden in its disk path: **the virtual disk is a thread of the host, and it slows down when the machine is busy.**
Each small cost raises ρ, and at 700,000/s ρ is near 0.8. Only N is ours to lower.

## Designs

One cluster switched designs every 330 ms, in random order, and the waits were sorted by the design in force. Runs of whole seconds had shown only the host. Cells are the ack p50, and the
median of the slices' p99s, in ms.

| Main job, five nodes, 600,000/s | Run 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Five writers | 8.4 / 16.2 | 11.4 / 19.7 | 10.6 / 16.9 | 13.6 / 20.6 |
| The same, with one append in each round | 9.1 / 13.8 | 13.9 / 21.5 | 13.1 / 24.7 | 15.6 / 23.1 |
| Three writers | 6.5 / 11.6 | 9.1 / 15.6 | 8.6 / 14.1 | 11.3 / 18.1 |
| **Two writers** | 6.6 / 13.6 | 7.6 / 12.8 | 7.6 / 12.8 | 10.6 / 18.4 |
| Two that change every 50 ms | 7.3 / 18.9 | 9.0 / 16.8 | 8.0 / 12.9 | 11.5 / 19.5 |
| Two, with one append in each round | 8.1 / 16.0 | 12.4 / 19.6 | 11.8 / 17.4 | 13.6 / 20.8 |
| Two, with rounds 0.5 ms apart in place of 2 | 6.1 / 11.5 | 7.6 / 13.4 | 7.4 / 14.6 | 8.3 / 13.8 |
| Two, with no scrub and no hedges | 5.8 / 10.8 | 8.0 / 14.0 | 7.7 / 11.4 | 8.8 / 14.1 |

| Single messages, twelve nodes, 300,000/s | Run 1 | 2 |
| --- | --- | --- |
| As it was: spread over all twelve | 17.4 / 49.8 | 16.4 / 26.3 |
| Four writers | 10.3 / 25.4 | 8.0 / 17.3 |
| Three | 8.6 / 34.9 | 7.0 / 13.4 |
| Three that change every 50 ms | 10.6 / 23.2 | 8.3 / 17.4 |
| **Two** | 7.7 / 23.7 | 6.4 / 13.8 |

Few writers by themselves take a fifth to a third off the main job's median, and over half off that of single messages. The last two rows of the first table are within its noise, so
the pacing, the scrub and the hedges stay.

| Also tried | Result |
| --- | --- |
| All three copies direct | With the reader at the tail, p50 was 10.3 to 13.4 ms where it had been 11.2 to 18.2. In two runs of six the reader slipped, read from the disk, and the cluster fell behind. It needs a cache of our own, which would cost every replay and `sendfile` |
| Stores that bypass the processor's cache, for the direct buffer | Slower: 373 µs for a MiB against 313 |
| One journal for each node | Not built again. The model gives it little more than two writers, for a new stored format |

## The choice

The weights of [170](commit-latency.md#170-as-few-writers-as-the-load-needs) already gather a light load. Their ceiling of 64 MB/s protects links, and their test of lateness protects disks of
their own. Brokers that all advertise one host have neither, so there the ceiling is a lane's thread: 380 MB/s, or 146,000 single messages. **Separate machines gain nothing from this, and lose
nothing.** Raising the ceiling for all would make every loaded cluster probe for its knee, which 170 measured as a p99 of 27 to 36 ms in place of 21.

- The first version compared the setting `machine`, and did nothing, since a local cluster gives each node its own.
- Publishers shed batches from a broker that is later than the quickest, which here only adds writers. Without that the p50 of 350,000 single messages went from 14.5, 14.2 and 11.6 ms to 11.2, 11.4 and 9.7.
  The main job did not move. A broker that is overloaded is still left.
- The preferred brokers change each hour there, and not each minute. A new writer has to grow its files in the page cache, at 0.1 to 0.4 GB/s on these machines, and trials just after
  such a change had cached writes of 15 ms at the p99. That is reasoned from those trials: the two periods were not compared.

It costs a one-machine cluster some retention, since `retention.bytes` is reached on the few brokers first. A machine with a disk for each node uses fewer of them, until they are overloaded.

## What is left

At 700,000/s the bytes alone keep the disk busy for most of the time, and its speed moves between 0.5 and 3 GB/s with the host and with the size of all files. With 10 GB of files it fell for seconds
at a time far more often than with 5. No layout holds 20 ms through that.

We then took apart every spell in which acknowledgements were over 20 ms, in six runs of 30 s at 600,000/s. The ceilings took turns, and the last column is how long the virtual CPUs waited for the host.

| Ceiling | Ack p50 / p99 ms | Wait, s |
| --- | --- | --- |
| 380 MB/s, so two writers | 7.8 / 42.5, 7.9 / 26.0, 6.2 / 13.5 | 24.6, 10.7, 0.3 |
| 250, so three | 9.2 / 24.5, 8.7 / 22.4, 7.1 / 19.9 | 13.5, 4.4, 0.5 |

Nearly every large spell had a sync of the root's log of 7 to 32 ms in it, where one usually takes 1 to 2. Few had a collection. Spilling to idle brokers and hedges followed in many, but switching off either or both every 1.5 s
changed nothing that we could see. Three writers may have the steadier tail and two have the lower median. Three runs cannot tell, so the ceiling stays.
