# A broker that became preferred under a heavy load is sent everything

**Fixed.** It cost only time. Found when `FlowControlTest.aLostBrokerStallsNobodyFor100Ms` took 103 ms at 0bf8c530 and 108 ms at 5f3d248d. Times are simulated.

**Wrong guesses.** We blamed repair, but none had begun. Then we blamed a voter's append of 190 kB, which came near each peak, but it also comes twice a second without one.

**Cause.** A lane's weight grows until it is late or very busy. One that is not preferred gets no more load for it, so eight of eleven had the full weight at 85% of their links, while the other three had 4 to 8%.
When the clients learnt of the death, some 350 ms after it, their order of preference shifted. For 30 ms they sent all batches to two or three brokers, and the lanes took 400 ms to lower their weights.
The same happened with no fault at each turn of the minute.

**Fix.** A client gives a broker that moves into a place no more than the last one there took. That grows slowly, and ends when it meets the broker's own weight. Under a light load the last one took everything, so nothing changes.

| The limit | p99 in the 3 s after a turn at 70%, seeds 1 to 4, ms |
| --- | --- |
| Before the turn | 25, 22, 21, 28 |
| None | 42, 36, and two not run |
| It doubles each 500 ms | 37, 23, and two not run |
| It grows by a 16th each 100 ms | 33, 23, 30, 30 |
| **By a 64th, and ends at the broker's own weight** | 29, 24, **32**, 26 |

With the first of those limits, the lost broker at 5f3d248d cost 36 ms for 108. With the second, two other seeds cost 54 and 42 ms for 77 and 71.
Resetting the weight in the broker was not tried: it would spread a light load for seconds at each turn.

**A second way in.** With only that, `publish.RecoveryTest.waitsStayShortAndNextToNothingIsSentAgain` had 279 ms in its last second, where 216 are allowed. We guessed at repair and at checkpoints, and both were wrong.
A trace of the weights showed the slowest broker being passed over for a second after it had been late. Its weight grew from 69 to 646 of 1,024 meanwhile, since that brought it no load, and it then got four times its share.
So a place that is passed over also goes on from the part that it last took. That second now has 76 ms.

| With both, seeds 1 to 4 | p99, ms |
| --- | --- |
| Before the turn | 25, 22, 21, 28 |
| In the 3 s after it | 28, 23, **28**, 24 |

**What is left.** Seed 3 was still over the test's bound of a quarter more. Since [brokers say which way they lean](../full-in-one-direction.md), seeds 1 to 8 are within it, though seed 5 only just. A client that starts after the change has no limit.

**Test.** `FlowControlTest.aBrokerThatBecomesPreferredIsNotFlooded`, and that `RecoveryTest`.
