# A broker that became preferred under a heavy load is sent everything

**Open.** It costs only time. Found when `FlowControlTest.aLostBrokerStallsNobodyFor100Ms` took 103 ms at 0bf8c530 and 108 ms at 5f3d248d. Times are simulated.

**Wrong guesses.** We blamed repair, but none had begun. Then we blamed a voter's append of 190 kB, which came near each peak, but it also comes twice a second without one.

**Cause.** A lane's weight grows until it is late or very busy. One that is not preferred gets no more load for it, so eight of eleven had the full weight at 85% of their links, while the other three had 4 to 8%.
When the clients learnt of the death, some 350 ms after it, their order of preference shifted. For 30 ms they sent all batches to two or three brokers, and the lanes took 400 ms to lower their weights.
The same happened with no fault at each turn of the minute.

**[A fix](../alternatives/preferred-places.patch) that is not in yet.** A client gives a broker that moves into a place no more than the last one there took. That grows slowly, and ends when it meets the broker's own weight. Under a light load the last one took everything, so nothing changes.

| The limit | p99 in the 3 s after a turn at 70%, seeds 1 to 4, ms |
| --- | --- |
| Before the turn | 25, 22, 21, 28 |
| None | 42, 36, and two not run |
| It doubles each 500 ms | 37, 23, and two not run |
| It grows by a 16th each 100 ms | 33, 23, 30, 30 |
| **By a 64th, and ends at the broker's own weight** | 29, 24, **32**, 26 |

With the first of those limits, the lost broker at 5f3d248d cost 36 ms for 108. With the second, two other seeds cost 54 and 42 ms for 77 and 71.
Resetting the weight in the broker was not tried: it would spread a light load for seconds at each turn.

**What is left.** With the patch, `publish.RecoveryTest.waitsStayShortAndNextToNothingIsSentAgain` fails: its last second has 279 ms, where 216 are allowed. That was not traced.
Two runs without the patch had peaks of 180 and 193 ms in that second, so the cause is probably another one: repair that turns to several orders after 10 s, or the shards' checkpoints.
Seed 3 above is over the new test's bound of a quarter more, and a client that starts after the change has no limit.

**Test.** The patch has `FlowControlTest.aBrokerThatBecomesPreferredIsNotFlooded`, which fails without it. There is no `@ExpectedToFail` test. `aLostBrokerStallsNobodyFor100Ms` passes only because timing has shifted.
