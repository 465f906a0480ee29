# A steady crowd asks for credit before each batch at a broker with little of the load

**Fixed in part.** `PacketsTest.aSteadyCrowdWithItsOwnConnectionsNeedsLittleMoreThanAnUploadAndItsAnswer` found it when the rule for racks shifted its schedule. It costs packets and a round trip, and no answer.

**Cause.** Idle connections may hold what their lane has lately taken in. That was divided among all its connections, although most send to another broker. So at a quiet broker each part was below one batch.
Of about 980 requests for credit in the test, 914 followed such a part.

**Fix.** A connection whose last two batches came within 4 s gets credit for another like the last, up to 256 KiB. Those add up to no more than the lane's recent intake.

| Requests for each batch, with seeds 1 to 9, in rising order. The test allows under 0.1 | |
| --- | --- |
| c8f3c50e | 0.04, 0.07, 0.07, 0.07, 0.08, 0.11, 0.11, 0.14, 0.23 |
| With the fix | 0.03, 0.04, 0.04, 0.06, 0.06, 0.07, 0.08, 0.09, 0.10 |

**What is left.** The test's own seed gives 0.09, so another shift can fail it again. A second version of the same rule gave 0.13. A connection that has just moved to a broker still asks for its first two batches.
