# A retired cluster's answer made a healthy standby refuse its promotion, for good

**Fixed.** Found by an independent test of the fixes to promotions, which brought it. No release has it.

**How it shows.** West follows east, takes over, and detaches east, which goes on running. North follows west and takes over. North is lost. West's files still have `follow = east`.
`weft admin promote` at west says that it has been detached, gives it that role for good, and advises emptying the folders of the log's last copy. It showed twice on real processes, and not with east stopped.

**Cause.** A leader also asks at the addresses of `follow`, which may be those of an earlier partner. The probe took any answer with the same history and another pair's id for a detachment.

**The same mistake elsewhere.** A cluster of another pair agrees to `Supersede`, and does nothing. So east could confirm west's promotion in north's place. North was then never told, and went on ordering when it came back. 0.6 has that too.

**Fix.** A cluster of another pair speaks for the partner only at the addresses that the pair has stored, or, in the probe, if it orders the same history. News of a promotion still goes to every address.
Ignoring every read-only cluster would have been simpler. But a primary that has detached its standby and then handed over to another is read-only, and its word is right.

**Tests.** In `GuardedTakeoverTest`: `aRetiredClusterHasNoSayInAPromotion`, `aRetiredClusterCannotHearOfAPromotionForTheOldPrimary` and `aPrimaryThatHasHandedOverToAnotherStillSaysThatItHasDetachedItsStandby`.

**Cost.** An old primary that comes back with only new addresses is told through `follow`, but the promoted cluster goes on trying until it is detached.
