# Why do full links carry only 85%?

**The problem.** Eight uneven brokers at 75% lose one, so the rest are 86% full, and `FleetTest` passed or failed by chance. We blamed repair. A table of each link's bytes showed that repair took only 2 to 4%. All figures here are simulated.

| Share of its link | From publishers | In | Out |
| --- | --- | --- | --- |
| The slowest broker | 0.46 | 0.65 | 1.01 |
| A quick one | 0.19 | 0.99 | 0.65 |
| Balanced | 0.29 | 0.86 | 0.86 |

**The cause.** A broker sends what it takes three times, and receives all that it stores. Publishers and writers both steer by round trips, which are as long for a queue on the way out as on the way in.
So the slow broker's answers are late, writers send their copies to the quick one, and that is then too late for publishers. Nobody gains by moving alone. Once clients wait everywhere, equal pools of credit keep it so.

**The choice.** A broker knows which way it leans: its *skew* is the number of copies times the share of its stored bytes that it took from publishers. While its appends queue on links, it reports that queue times the skew.
If clients have long been waiting, it also divides its pool by the skew to the power of 1.5. Brokers on one host, and those with no queue, do neither. Repair keeps to 384 KiB/s for its first 10 s while publishers are pressed.

The third second after the loss, with 79% of all eight links offered. Each is one run, and runs differ by about 0.02.

| | Carried | Ack p99, ms |
| --- | --- | --- |
| Before | 0.74 | 250 |
| The queue times the skew | 0.75 | 230 |
| Times its square | 0.73 | 356 |
| The skew, and the pool's floor is divided | 0.74 | 274 |
| The skew, and the whole pool is divided | 0.78 | 111 |

With 80% and another seed, repair's giving way alone left 0.73, and with the last row it was 0.78. Dividing the pool at any load doubled the p99 at 70%, to 47 ms, since a pool is only three times what it uses.

| All that was kept, by seed | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- |
| With only repair's change: carried over 3 s, and the last p99 | 0.73, 637 | 0.75, 370 | 0.75, 296 | 0.78, 159 |
| With all | 0.76, 248 | 0.76, 242 | 0.76, 345 | 0.78, 161 |

So it helps where the balance was worst, and 90% of the remaining links is still not carried. These changes also took an overload of uneven zones, with connections of the publishers' own, from 84% of the slowest zone's links to 97%.

**Writers swung.** In zones whose slowest is 90% full, the skew evened the links out, but single seconds still had a p99 of 40 to 80 ms. A writer weighed a copy set by the square of its present delay, which all writers see late.

| Mean p99 of seven seconds, ms | Shared connections | Their own |
| --- | --- | --- |
| The square, and no skew in the reports | 50 | 61 |
| The square | 60 | 56 |
| The fourth power | 62 | 75 |
| **The delay itself** | 55 | 45 |

The tables above were made with the square. None of this was run with 48 brokers, or on separate machines.

More seeds also found [a writer that stood still](bugs/writer-cut-off-from-some-sends-nothing.md).
