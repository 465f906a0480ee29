# Long after a rollback, a latest disk that comes back alone is not recognised

**Found by** a review of [the fix that keeps a rollback's timelines apart](latest-disks-stop-themselves.md).

**How it showed.** In the simulator all voters were rolled back, and their leader was then paused 140 times. One voter got its latest disk back, and joined the others where it should have stopped.
With 70 pauses it stopped.

**Cause.** The view lists the last 64 leader terms, and cannot judge an older one.

**Fix.** The oldest terms are dropped only while the log runs and a broker is up, since a broker shows a rollback as it joins. Otherwise the list grows to 256, and then
loses terms from its middle, behind a mark that keeps them from being judged. Afterwards it shrinks by one for each election, so the election between a broker's join
and its report costs nothing.

**Test.** `TwoTimelinesTest.norAreTheyAfterManyElections` and `norIfNoBrokerHasRunSinceTheRollback`, which both fail without the fix, and `LeaderTermsTest`.

**Cost.** The fact can reach 4 KiB in place of 1. Reasoned, not measured.

**Tried and failed.** Weighed and not built: a list with no bound, which a root that flaps for a day would make too large for one entry.
