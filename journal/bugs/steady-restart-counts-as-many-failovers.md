# Long after a restart the shards moved again, and calls that were under way could end as unknown

**Fixed.** `OldConditionsTest.manyConditionsThatAreTooOld...` found it, when an unrelated change shifted its timing. It showed for 2 of 24 seeds (4 and 9).

**How it showed.** The shards were gathered 16 s after a restart of all nodes. Eight conditions that were too old had a copy at their shard just then, and ended as unknown and not as lost.

**Cause.** After a failover the planner leaves the shards alone for 2 s, and each further failover doubles that. A restart changes the shards in several entries, as the nodes join. Four of them within 3 ms counted as four failovers.

**Fix.** In `ShardPlanner`, only two of the changes within half a second count, so a restart costs a pause of 4 s at most.

**Test.** `GatheredShardsTest.aRestartOfAllNodesHasThemGatheredForGoodWithinFiveSeconds`. Without the fix 15 of 20 seeds failed, among them 1 and 3.

**What failed.** Counting only one change gathered the shards after 2 s, sooner than any restart had. That move fell among the calls of `OldConditionsTest.aNewOwnerLoadsTheKeysAboveHiddenMessages`, whose shards had just loaded their keys.

**What remains.** A condition that is too old still ends as unknown if its shard moves, even by plan, while a copy is there. The broker then describes the copy twice, and hears only of the second. Calling that lost would need proof that the first can no longer be ordered, and descriptors name no generation.
