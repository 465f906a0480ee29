# 302. Which listener leads a partition

**Problem.** Leaders were taken modulo the live listeners. When one of three died, 4 of 12 partitions moved between the two that lived
(`KafkaLateRequestsTest.onlyAFailedListenersPartitionsMove`). A move costs a producer with `acks=0` its records.

The figures are from a model of the three functions, with listeners numbered from 1 and 300 random topics for each row.

| Listeners, partitions | Function | Busiest listener over the mean | Moved needlessly by a failure | Moved by one more listener |
| --- | --- | --- | --- | --- |
| 3, 12 | Modulo | 1.00 | 33% | 75% |
| | Rendezvous hashing | 1.45 | 0 | 25% |
| | Ring | 1.14 | 0 | 19% |
| 5, 12 | Modulo | 1.25 | 60% | 83% |
| | Rendezvous hashing | 1.84 | 0 | 17% |
| | Ring | 1.25 | 0 | 12% |
| 12, 96 | Modulo | 1.00 | 83% | 92% |
| | Rendezvous hashing | 1.62 | 0 | 8% |
| | Ring | 1.46 | 0 | 7% |

**Choice.** The ring is rendezvous hashing with a score that is not random: partitions lie evenly, listeners at their id times the
golden ratio, and the nearest wins. It moves as little, and spreads one topic better. A failed listener's partitions go to its two
neighbours only. Taking the modulo over all members, dead ones too, would have kept the even spread, but moves most partitions when a
failed node is removed or replaced.

Listeners must agree, so the modulo stays until an upgrade has ended. Most partitions move once then.
