# Why did the same build peak at 500,000 one day and a million the next?

## The problem

Peaks of one build ranged from 433,000 to 1,290,000 messages a second, and we blamed the hosts. Release 0.5 seemed to peak 13 to 22% below 0.4, though its write path had hardly changed.
BookKeeper's peak moved far less.

Figures are from idle 32-vCPU AMD EPYC virtual machines with one disk, JDK 25, five nodes and f = 2. No run had a violation. Each is one run unless a list is given.

## The disk halves once the files pass about 5 GB

[A prototype in C](alternatives/prototype/proto.c), with real sockets and syncs and nothing else, showed it without Weft. It and the row for 512MiB are from one machine.

| System | Files | Peak, thousand/s |
| --- | --- | --- |
| The prototype | 5 GB | 1,000 to 1,180, second by second |
| Directly afterwards | 10 GB | 250 to 540 |
| Back on its first files | 5 GB | 335 to 750 |
| Weft, `--retention 1GiB` | 5.4 GB and spares | 485 to 677, in ten runs on three machines |
| `512MiB` | Half of that | 970, and over 1,030 in the last three seconds |
| `256MiB` | A quarter | 812 |

In a block trace, the slowest tenth of the disk's busy periods moved 0.9 GB/s at 1GiB and 2.6 at 256MiB. Under the prototype they moved 3.0. A first write runs at 0.8 GB/s too.
So the host probably caches a few GB of the disk. That is an inference, and the exact limit was not found.

Nearly all our runs used `--retention 1GiB`, which is at the edge. There 650,000/s for 60 s carried 584,000, and 613,000 with [every quick change](write-path-bounds.md) on.
BookKeeper's journals were fixed at about 2.8 GB whatever the flag said, so it was always on the fast side. Kafka had three fifths of Weft's size, and Aeron up to 21 GB.

## Release 0.5 does not peak lower

Fresh clusters of 0.4 (e084fb6b) and 0.5 (c8f3c50e) took turns, at 1GiB.

| Thousand/s | 0.4 | 0.5 |
| --- | --- | --- |
| Peak on JDK 17 | 673, 580, 538 | 612, 677, 627 |
| On JDK 25 | 372, 693, 579 | 634, 608, 485 |
| On JDK 25, another day | 615, 629, 686 | 542, 656, 651 |
| Server cores at 500,000/s, in those of the first two rows' runs that kept up | 6.05 to 6.83 | 6.11 to 6.56 |

The reported loss lies within the disk's noise. That noise would hide a small real loss too.

## Beside BookKeeper, with equal files and without

Cells are each run's ack p50 / p99 in ms. [The manual](../docs/performance.md#the-main-job) has a command like theirs.

| Both with about 2.8 GB | 0.5 | BookKeeper |
| --- | --- | --- |
| 500,000/s | 7.1 / 14, 6.7 / 13, 7.1 / 16 | 2.7 / 9.3, 3.6 / 9.8, 4.0 / 24 |
| Server cores there | 7.9, 7.3, 7.4 | 6.8, 6.0, 5.8 |
| 650,000/s for 40 s | 9.0 / 41, 11 / 41, 12 / 79 | 8.6 / 37, 6.6 / 30, 7.7 / 39 |
| 800,000/s | 13 / 42, 24 / 127, 45 / 182 | Behind in two runs, and 93 / 168 |
| Peak, thousand/s | 954, 871, 876 | 837, 727, 715 |
| `single`, 300,000/s | 7.4 / 19, 7.1 / 18, 6.9 / 17 | 2.4 / 8.3, 2.3 / 5.4, 2.4 / 5.7 |
| `single`, 500,000/s | Behind, 11 / 30, 13 / 101 | 3.8 / 13 in all three |

| On another host, with Weft's files doubled | 0.4 | 0.5 | BookKeeper |
| --- | --- | --- | --- |
| Peak, thousand/s | 615, 629, 686 | 542, 656, 651 | 812, 772, 735 |
| Median at 6,400/s | 2.9, 2.6, 2.8 | 2.9, 3.0, 2.5 | 1.4, 1.5, 1.5 |
| Server cores at 500,000/s | 6.6, 6.6, 6.4 | 6.6, 7.1, 6.7 | 6.0, 5.7, 5.8 |
| `dispatch`, 250,000/s: p99 | 12, 18, 21 | 185, 79, 15 | 5.8, 5.4, 5.5 |

So the size of the files decides which system peaks higher. It does not explain Weft's cores or its median, which are its own.

## The choice

`bench/point` and `bench/compare` give every system `--nodes` times `--retention` in all, and the default is 512MiB. `bench/point` times the bare disk on files of that size before each system,
and each line has what the device wrote and how large the files really were.

It costs a few seconds a run. Small files flatter all systems beside a disk that holds days of log, so a report should have one run with large files too. Aeron now deletes files under load, which delays its syncs. No real NVMe disk has been measured.

## Wrong guesses

| Guess | What was seen |
| --- | --- |
| New extents hold the peak down | With 150 of them [written beforehand](alternatives/write-prewritten.patch): 583, 585 and 608 thousand/s. Without: 626, 621 and 621 |
| The reader does | 613,000 with none |
| A deep queue does | 598,000 with 16 MiB in flight |
