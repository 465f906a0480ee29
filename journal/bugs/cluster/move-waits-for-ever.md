# `weft admin move` waited for ever if its move was called off

**Found by** a review of the commands.

**How it showed.** On real processes, one `admin move` was paused while it waited, and another moved the same shard elsewhere. The first never ended.

**Cause.** The command waited until the status showed the shard on its node. The root forgets a wish at another move, at a reshard, and when the node fails, even if that is back before the next look.

**Fix.** While it waits, the command asks the root where the shard is wanted (`AskPin`), and fails with the cause if that is no longer its node.

**Test.** `MoveCommandTest`, which fails without the fix. The paused command now fails as soon as it runs again.

**Cost.** Two more small requests for each look. It needs format 3.
