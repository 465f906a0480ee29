# `groups describe` showed lag on a member that had no slots

**Fixed.** Found by running the command while members left and joined.

**How it showed.** A member with no slots and no position had an exact lag of thousands, and one with slots had none.

**Cause.** The command took the members from one call and the lags from a later one, and joined them by id. `groups list`, the offsets of Kafka's groups, and
the groups that `admin trim` names were joined in the same way.

**Fix.** The node that counts a lag sends the state that it has counted, and those commands show that. Asking again until two descriptions agree would never end for a busy group.
A node of 0.5 sends no state, so through it members and partitions have no lag of their own.

**Not changed.** Kafka's `DescribeGroups` answers from one state. The page and the metrics show a group's number of members and its whole lag, which are two gauges that no id joins.

**Cost.** A question takes 32 groups where it took 1,024, and a state is at least 4 KiB.

**Tests.** `LagTest.aLagComesWithTheMembersThatWereCounted` and `andWithTheOffsetsThatWereCountedForAnyNumberOfGroups` fail if the node sends no states.
