# A member that has finished and stays open is given keys that nobody then reads

**Found by** a review of [the fix for finished workers](finished-workers-leave-messages-unread.md), as a lead.

**How it showed.** In the simulator, one of two workers with `untilEnd()` finished, committed, and stayed open without polling. The other was killed, and its replacement ran until `isFinished()`.
They had got 828 of 1,000 messages. If the first worker closes, the replacement gets all the rest.

**Cause.** A member keeps its place by heartbeats, which go on without polls, and the group does not know of its end. So it gets its share of a failed member's slots.
The group skips nothing: those slots' commits stay, its lag shows them, and they are read once that member polls or closes. Its own `isFinished()` turns false, but it no longer asks.

**Left open in 0.3.** The whole fix is a member that keeps its slots and takes no more. The group would have to store that, which takes a new command and a new field in its checkpoints.

**Test.** `FinishingTest.aRerunGetsAKilledMembersKeysThoughAFinishedOneStaysOpen` was expected to fail, and `asItDoesIfThatOneHasClosed` is its control.

**Tried and failed.** All on paper, and all in the client alone.

| Change | Why not |
| --- | --- |
| A member leaves once it has finished and committed | A seek back after the end would move no keys, and a member that polls on would join and leave all the time |
| It leaves only when it is given unread slots | Another member can finish before those slots reach it, and a member that commits only as it closes cannot leave. So the fault stays, and members that poll seldom get `onLost` for nothing |
| The others do not finish until those slots are committed | They wait for good if the program closes its members only when all have finished |

**Fixed in 0.4.** The group stores that a member has finished: see [receipts](../../receipts.md#finished-members). That test passes.
