# A node that was cut off kept its group members, who could not commit and read on beside their successors

**Found by** an independent test of readers and groups.

**How it showed.** With the shards' node cut off from the other nodes, a third of the members stayed with it for the whole partition. Exclusive groups had two active members.

**Cause.** A deposed shard answered heartbeats with "no news" without asking anyone. That renewed the lease, and counted as a success that kept the client at that node.

**Fix.** "No news" waits for a read barrier in which the root confirms the shard's generation (`OwnershipCheck`, `ConfirmShard`). All heartbeats of a shard share one question. Members' clocks stand still while it is unanswered, so that the root's absence drops nobody.

A client whose other questions the node still answered stayed there even so. A call that has failed on one connection for a second now leaves the node.

**Test.** `MemberLifeTest.membersLeaveANode` and `MemberLifeTest.aBusyClientLeavesANode`. `MemberLifeTest.aMemberIsNotDropped`, `MemberLifeTest.idleMembersCauseNoEpochs` and `UpgradeStepsTest.aMemberKeepsItsPlaceThroughTheUpgradeAndASilentOneIsDropped` guard the fix's side effects.

**Cost.** A heartbeat takes a round trip to the root, which stores nothing for it. Members return no messages once the root has been away for `sessionTimeout`. `ConfirmShard` is a new request between nodes, used from format 3 on. Until then a heartbeat commits an empty slice. Old clients gain from all but the last part of the fix. Reasoned, not measured.

**Tried and failed.** The first fix committed an empty slice for every heartbeat, and passed the script. But the epoch log cannot be trimmed while an earlier message is kept, so each idle member would have added four epochs a second to it.
