# A promotion brought back messages that had just expired

**Fixed for expiries, if the standby was close behind or the primary answers.** Found by seed 60154 of the product simulation.

**How it showed.** The primary raised a topic's floor 23 ms before its power was cut. The promoted standby had the floor before, and served an expired message.

**Cause.** Retention's clocks went on from the last cut, as if no time had passed.

**Fix.** The standby's leader notes how long ago that cut came, by its monotonic clock, and the promotion ages the log by that before anything is served. It waits a second first, since a cut's clock is up to a tick old.
A primary that answers the promotion's probe says for how long its leader has led, and that much may count. If it is silent, at most 10 s count. Counting all would hide whatever a cut-off primary had. But it would also delete a backlog that nobody could consume while the primary was down, where a cluster that restarts keeps it. The standby cannot tell the two apart, so it keeps.

**Why the rest stays open.** A primary that runs behind a cut wire and one that has lost its power look the same to the standby, frame for frame. One has hidden the messages, and the other must keep them. An admin's deletion that never crossed leaves no trace at all.

| Option | Why not |
| --- | --- |
| Refuse until the operator says when the primary stopped | Nearly every real promotion comes more than 10 s after the loss, so `--accept-data-loss` would stop working in a disaster. Operators seldom know |
| Delete when the old primary is heard again | The messages have been served by then. Its later deletions would also erase what the new primary's groups are reading |
| Have the primary delete nothing until the standby has confirmed it | That is exact, but an absent standby then fills the primary's disks, and holds up admins |

**Tests.** In `AfterAPromotionTest`: `whatThePrimaryHidJustBeforeItWasLostStaysHiddenAndAnOutageAgesNothingMuch` and `aPrimaryThatAnswersSaysForHowLongItsMessagesHaveAged`. The long separation is expected to fail.

**Cost.** A promotion takes at least a second. What a primary expired during a longer separation that lasts until the promotion still comes back, as does what an admin deleted. The log's own trim follows the promotion by a moment.
