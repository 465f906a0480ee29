# A change of topics that is only validated, or is refused, makes the root forget deleted topics

**Fixed.** It was a lead of an independent test of topics, which the simulator showed.

**How it showed.** At the limit of deleted partitions, a deletion with `checkOnly` dropped another topic's record. So did one that was then refused. A forgotten topic's groups can be told of a loss that they did not have.

**Cause.** The root dropped records one by one, until the change fitted or none was left.

**Fix.** In format 5, `TableRoom` first adds up what could go.

**Test.** `ForgottenTopicsTest.aChangeThatIsOnlyCheckedOrIsRefusedDropsNone`.

**Cost.** At a limit, each command reads all deleted records once.
