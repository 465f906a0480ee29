# A standby's status miscounted or hid the cause, a POST hung, and racks were not compared

**Fixed.** Found by independent tests before release 0.6.

| Fault | Fix | Test |
| --- | --- | --- |
| Until its first cut, a standby refused a read of a topic for good, as if it were a change | The reader is told to try again | `FailbackTest#untilItsFirstCutAReaderIsToldToTryAgainAndAPublisherToGoElsewhere` |
| After a promotion the status counted the hole as 2^40 messages | The report says how many positions lie in holes | `SwitchAndPromotionTest#theStatusCountsNoPositionOfAHole` |
| A POST to a standby that had never reached its primary waited 30 s | A node that is set to follow refuses the API until it has joined | `FollowingTest#aNewStandbyThatCannotReachItsPrimarySaysSoAtOnce` |
| That standby's status began with "a leader of the root", which it had | It gives the leader's reason alone | The same |
| A standby in one rack took over from a primary with `racks.min=2`, and said nothing | A switch is refused. Both commands name a lower f or missing racks. A promotion goes on, since the only other choice is to have no log | `SwitchAndPromotionTest#aStandbyInOneRackIsNotSwitchedToWhileThePrimaryInsistsOnTwoAndAPromotionSaysSo` |
