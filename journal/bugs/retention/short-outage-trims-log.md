# With `retention.bytes`, a short outage trimmed a quarter of the log

**Found by** a test of the leads from a reading of the code.

**How it showed.** Three brokers held 90 of 100 MiB each. One was stopped for 20 s with nothing published, and 33,349 or more of 132,000 messages were deleted.

**Cause.** Repair copied all that the node held to the other two, and the catalog applied the limit to each new copy. A drain did the same.

**Fix.** The catalog marks a copy as uncounted if it would bring the next trim nearer, and retention leaves it out until it is trimmed (`UncountedCopies`). Repair prefers brokers with room under their limits, and a broker that returns takes its copies back. If publishers come near the end of such a disk, the broker has those copies counted a few at a time (`RepairHeadroom`).

**Test.** `RepairRoomTest.anOutageTrimsNothingAndLeavesTheCopiesWhereTheyWere`, `aLogAtItsLimitIsRepairedWholeAndThenShrinksToTheLimit`, `aDrainTrimsNothing` and `copiesBeyondTheLimitGiveWayToPublishers`.

**Cost.** After a loss, brokers hold more than `retention.bytes` until those segments are trimmed, as far as their disks have room. Rows of the catalog gain two bits for each holder, and `CountCopies` is a new command, both from format 3. Until then repair goes beyond a limit only [for a broker that is lost](../upgrades/upgrade-never-repairs.md). Files that are kept for reuse now take a sixteenth of the limit at most, so a small limit reuses fewer (not measured).

**Tried and failed.** Stopping repair at the limit, as first proposed, was dropped on paper: every log that has reached its limit would stay short of copies after a loss. Uncounted copies alone let a growing log fill a disk that was sized for the limit, with nothing to trim it. Counting them once the disk was full came too late, since a publish that meets full disks is lost at once.
