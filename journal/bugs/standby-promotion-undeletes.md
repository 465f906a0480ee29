# A promotion brought back messages that had just expired

**Fixed for a standby that was close behind.** Found by seed 60154 of the product simulation.

**How it showed.** The primary raised a topic's floor 23 ms before its power was cut. The promoted standby had the floor before, and served an expired message.

**Cause.** Retention's clocks went on from the last cut, as if no time had passed.

**Fix.** The standby's leader notes how long ago that cut came, by its monotonic clock, and the promotion ages the log by that before anything is served. It waits a second first, since a cut's clock is up to a tick old.
At most 10 s count. Counting all would hide whatever a cut-off primary had. But it would also delete a backlog that nobody could consume while the primary was down, where a cluster that restarts keeps it. The standby cannot tell the two apart, so it keeps.

**Test.** The long separation is expected to fail, in the same class as `AfterAPromotionTest.whatThePrimaryHidJustBeforeItWasLostStaysHiddenAndAnOutageAgesNothingMuch`.

**Cost.** A promotion takes at least a second. What a primary expired during a longer separation still comes back, as does what an admin deleted. The log's own trim follows the promotion by a moment.
