# An interrupted `open()` left a member that nobody could close

**Found by** an independent test of readers and groups.

**How it showed.** The reader that was opened next stayed a standby for as long as the `Weft` was open.

**Cause.** The caller gave up on the future, but the join went on, and so did its heartbeats.

**Fix.** A reader whose `open()` threw, or whose future was cancelled or timed out, is closed as soon as it has opened.

**Test.** `MemberLifeTest.anOpenThatNobodyWaitsFor`.

**Cost.** The abandoned reader joins and leaves, which is a short rebalance. It needs a new client.
