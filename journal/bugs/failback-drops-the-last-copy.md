# Failing back dropped the only good log

**Fixed.** Found by an independent test before release 0.6.

The new primary had lost a segment, and its status said so. `weft admin failback` went ahead, and the old primary deleted the last copy of 40 acknowledged messages. They lay below the parting, so the tail did not have them.
With a new primary that had stopped for a rollback, the old one dropped its log and could not follow.

**Cause.** The new primary was asked only whether it had begun another history, which happens when an operator accepts such a loss, and not before.

**Fix.** It now refuses whatever would make it refuse a new standby, and also while any closed segment has no copy on a running broker.

**Tests.** `FailbackTest#itIsRefusedWhileTheNewPrimaryLacksASegmentThatOnlyTheOldOneMayHave` and `#itIsRefusedWhileTheNewPrimaryHasStoppedForARollback`.

**What is left.** Damage to every copy that the new primary has not found yet cannot stop it. That is beyond f.
