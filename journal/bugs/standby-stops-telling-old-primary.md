# A promoted cluster that took a new standby never told its old primary

**Fixed.** Found by reading the code of release 0.6.

**How it showed.** The old primary would have gone on acknowledging for good, once it was back.

**Cause.** The new pair took the place of the only record of the old one.

**Fix.** The root keeps the old primary beside the new pair, and its leader goes on telling it until it has heard, or until a detach or a switch.

**Test.** `GuardedTakeoverTest.aPromotedClusterWithANewStandbyStillTellsItsOldPrimary`.

**Cost.** Format 7.
