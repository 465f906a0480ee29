# What limits Kafka's clients at the peak?

**Problem.** With 48 partitions, Kafka's client got 2.1 to 2.4 times as much from Weft as from synced Kafka, with no thread saturated. Without consumers it
got three times as much as with them, so the fetches were the limit.

**Wrong guesses.** Consumers at different places did not make a listener read anything twice. A larger buffer for scans did not help by itself.

Timing each fetch showed 80 to 130 ms of waiting for the index, and 30 ms of reading.

| Change | Why | Its own effect, in single runs on a very busy machine |
| --- | --- | --- |
| A busy partition keeps its bookmark | Batches of 1,000 in 48 partitions leave gaps like a quiet topic's, so nearly every fetch had the index replay a stretch | The wait fell to 42 ms, and only five offsets were looked up |
| Scans read ahead by twice what a fetch passed, with up to 32 MiB of buffer | They stood still during that wait | Delivery trailed the acknowledgement by 90 ms, not 900 |
| Responses are sent from buffers of 256 KiB | They were copied twice, into memory too large for the pool | Not measured. The copies were 3% of the nodes' profile |

Together, on a quiet machine and in turn, with `bench/point --systems weft-kafka,kafka-48-synced --rates 0 --prime 8 --warmup 2 --seconds 5 --drain 2`:

| Thousand/s | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Weft | 792 | 732 | 757 |
| Synced Kafka | 204 | 292 | 270 |

**The aim of three times is missed** in two runs, and the host was short of processors in the other. Earlier, on another host, Weft had 350 to 516.

**Left.** After each trim, the index replays a stretch for the partitions' starts, and fetches wait for that. The nodes' compilers still took over two cores in these short runs.
