# A new group whose member crashes right after its first poll misses tombstones untold

**Fixed.** It is what [an earlier fix](model-group-without-commit-misses-tombstones.md) left.

**How it showed.** A member got a compacted topic's value, and crashed before any node had heard of that. The key was deleted, and its tombstone dropped. The next member was not told, so a table that the group keeps elsewhere still has the key.

**Cause.** The member sent a commit to end the group's newness as it handed over the first message. It did not wait for that, since full disks refuse commits.

**Fix.** The message waits for [a request of its own](../first-deliveries.md), which full disks take. That costs a new group one round trip.

**Tests.** `LaterLossesTest.norIsOneWhoseMemberCrashedRightAfterItsFirstPoll`, and `FullDisksTest.commitsCannotUseUpWhatNodesNeed` for the reading. The simulation of all features no longer excuses uncommitted values.
