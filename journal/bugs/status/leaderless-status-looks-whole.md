# Without a leader, status showed no absent voters and no segments short of copies

**Found by** a reading of the status. It was then shown in the simulator.

**How it showed.** With two of three voters dead, the report had an empty `absent_voters`, 0 `under_replicated_segments`, and every node up. A node that had not joined
listed no nodes. Each of these meets the manual's condition for stopping the next node, in a script that reads the JSON and not the exit status.

**Cause.** What only a leader knows was filled with zeros.

**Fix.** `under_replicated_segments` is -1, as `end` is. The voters are always among the nodes, and are up only if they have just answered. Those that are silent or wait are absent.
If none is, as when they cannot reach each other, all are. No key of 0.2 changes its type or becomes null, which many scripts take for an empty list. The node does this, so older commands show it too.
The new keys `unfit_brokers` and `retention_behind` are null if they are not known.

**Test.** `ReadinessTest`: `withoutALeaderNoFigureLooksGood`, `aNodeThatHasNotJoinedListsTheVoters` and `votersThatCannotReachEachOtherAreAllAbsent`.
`AdminCommandsTest.statusWithoutALeaderShowsNothingUnknownAsGood`.

**Cost.** All voters show as absent for the moment of an election. Other nodes' states are still those that the node last knew.
