# After congestion, one zone held every copy, and status said that all was well

**Found by** an independent test on nine real nodes in three zones.

**How it showed.** One zone's uplinks were congested for 8 s. When that zone was lost later, 960 to 7,232 acknowledged messages went with it.

**Cause.** An overdue chunk could take a detour in any racks, which stayed open and so was not repaired. Status counted only machines.

**Fix.** [Two racks, while two count](../two-racks.md). Status, `weft_cluster_segments_in_too_few_racks` and `WeftTooFewRacks` count what lies in one, whatever the cause.

**Test.** `RacksTest`.
