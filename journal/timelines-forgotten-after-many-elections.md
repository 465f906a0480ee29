# Long after a rollback, a latest disk that comes back alone is not recognised

**Found by** a review of [the fix that keeps a rollback's timelines apart](latest-disks-stop-themselves.md).

**How it showed.** In the simulator all voters were rolled back, and their leader was then paused 140 times. One voter got its latest disk back, and joined the others where it should have stopped.
With 70 pauses it stopped.

**Cause.** The view lists the last 64 leader terms, and cannot judge an older one.

**Open.** No fix has been built. The list could stop dropping terms while the log is stopped for a rollback.

**Test.** `TwoTimelinesTest.norAreTheyAfterManyElections`, which is expected to fail.
