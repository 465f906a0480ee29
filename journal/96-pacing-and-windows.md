# Many groups and tiny batches: pacing, windows and names

Runs are on tmpfs, on 32-vCPU machines of their own, with five nodes and JDK 25. Compare only within a table.

**Problem.** At 0098191, 30 and 300 groups got 51% and 60% of loopback TCP, against an aim of 70%, and tiny batches 1.75 M/s against 2.

## Where 30 groups' time goes

| Threads | Share of the machine | Largest parts |
| --- | --- | --- |
| The nodes' fetch loops | 29% | 10 in timers and their interrupts |
| The client's loops | 26% | 8.5 in the copy from the socket, and about 4 in the checksum |
| The benchmark's readers and publishers | 13% | Checking every byte |
| Idle | 17% | |

These kernels default to BBR, which paces with a timer. `sendfile` is quicker than the pace, so many packets arm one, and in a
virtual machine that is dear. With Reno on Weft's sockets (and the next table's first two changes) the fetch loops took 0.39 cores for each GB/s, down
from 0.76. The main job's peak was 2.45 to 2.61 M/s against 2.32 to 2.37, on two clusters in turn.

**Not adopted.** Choosing Reno for loopback sockets would raise Weft's figures and nobody else's. With Reno for the whole machine, plain
TCP moved 37.8 GB/s, where BBR gives about 22, and 30 groups 13.6. So against an equal baseline the share *falls*, to 36%. It would also do nothing between
machines, or under CUBIC, and would tilt the comparison with Kafka.

## Attempts

Each variant was switched every 2 s within one loaded cluster. Million deliveries a second, as the median and range of eight seconds.

| Variant | 30 groups | 300 groups |
| --- | --- | --- |
| None | 12.25 (9.88 to 13.48) | 15.28 (14.28 to 16.35) |
| `TCP_CORK` around a flush with file ranges | 12.35 (10.94 to 13.00) | 16.00 (15.23 to 16.80) |
| `SO_RCVLOWAT` at the rest of a large frame, up to 256 KiB | 12.61 (10.84 to 14.14) | |
| Both, as in the next four | 12.72 (11.73 to 13.33) | 15.29 (13.27 to 16.75) |
| 128 writes in a flush, for 16 | 12.63 (11.50 to 13.03) | |
| That mark up to 1 MiB | 12.65 (11.57 to 13.30) | |
| 2 MiB in flight for a loop, for 8 | 11.27 (10.36 to 12.03) | 15.32 (14.66 to 16.05) |
| **Windows of 6 MiB, for 2** | 13.41 (12.35 to 14.18) | 14.95 (11.70 to 16.76) |

On a busier host, windows of 2, 3 and 8 MiB gave 9.74, 10.58 and 11.05, and 24 MiB in flight gave 9.87. The low-water mark left the
main job's peak at 2.38 M/s against 2.35.

**Wrong guesses.** Half of the packets were a frame's header or a range's last bytes, so I expected corking to halve the timers. They
stayed at 14% of the machine. Huge pages for the benchmark's process did nothing for the peak or for tiny batches. With them and 128 writes in a flush, 30 groups
fell from 13.3 to 9.0 GB/s, in single runs.

## Tiny batches

The one reader's thread was 86% busy, and the closed loop waits for it. Its largest part was opening a batch, which read the topic's
name byte by byte, twice. A trial that compared it as one word gave 1.84 M/s (1.78 to 1.92) against 1.68 (1.51 to 1.75), switched as above.
A larger young generation and the parallel collector cut the benchmark's pauses by half or more, for 1.85 to 1.87 M/s against 1.71 to 1.83 in single runs. They
need 4 GiB of heap, and were left.

## Kept

Windows of up to 8 MiB, and names looked up by the word. Three rounds in turn against their parent, 49be407, in order:

| | Before | After |
| --- | --- | --- |
| 30 groups, GB/s | 11.3, 12.0, 12.0 | 12.9, 13.1, 14.7 |
| Tiny batches, M/s | 1.62, 1.80, 1.90 | 1.92, 1.94, 2.15 |
| One reader's replay, GB/s, median of four passes | 4.9, 4.1, 5.5 | 4.7, 4.6, 5.0 |
| Waited for the host, s in 100 | 120, 54, 57 | 55, 45, 3 |

Only the second round had a like host, and both gains there are about 8%.

## Catching up

The first valid run, with `--behind-retention 17500`: at 1,183,000/s, half of the peak, a reader 20 s behind read 38.8 GB in 12 s, and the ack p99
went from 7.4 to 23.9 ms. That **misses** the aim of at most twice. Three more followed on one cluster at 13f34ad, at 1,029,000/s, on a host that
kept the CPUs waiting 653 s in 249:

| The reader's process | Caught up in, s | Ack p99 before and meanwhile, ms |
| --- | --- | --- |
| As it is | 10.3 | 18.9, 20.2 |
| At the lowest priority | 14.0 | 8.0, 16.4 |
| On three cores | 22.4, which outlasted the load | 6.4, 8.1 |

So the harm seems to follow the replay's speed, which nothing limits, on a machine whose cores it shares with the publishers. A limit
was not built.
