# Three small faults of the client

**Found by** a review of the fixes.

**How it showed.** A standby with `untilEnd()` never finished, although its group had read everything. `Weft.close()` on an interrupted thread left the client's threads running for good.
`positionAt(Instant.MIN)` and `Instant.MAX` threw `ArithmeticException`, and so did seeks and resets to them.

**Cause.** A standby reads nothing, and only `weft read` asked how far the group had got. The close threw before it had arranged the end of its threads. Such instants have no `long` of milliseconds.

**Fix.** A standby with an end asks its group at each heartbeat, and the command's own check is gone. The threads end when the close has, however the wait for it ends. The milliseconds saturate.

**Test.** `MemberLifeTest.aStandbyFinishesOnceItsGroupHasCommittedUpToItsEnd` and `theEarliestAndLatestInstantsAreTheEndsOfTheLog`, and `ThreadsTest.anInterruptedCloseStillPublishesAndEndsTheThreads`.

**Cost.** Four more small requests a second for each standby with an end.
