# A new group whose member crashes right after its first poll misses tombstones untold

**Open.** It is what [an earlier fix](model-group-without-commit-misses-tombstones.md) left.

**How it showed.** A member got a compacted topic's value, and crashed before any node had heard of that. The key was deleted, and its tombstone dropped. The next member was not told, so a table that the group keeps elsewhere still has the key.

**Cause.** `Supply` sends the commit that ends a group's newness as it hands over the first message, and does not wait for it. That leaves one round trip, or longer if the member is cut off.

**Why it is not fixed.** A member that waited for the commit could not read while the disks are full.

**Test.** `LaterLossesTest.norIsOneWhoseMemberCrashedRightAfterItsFirstPoll` is expected to fail.
