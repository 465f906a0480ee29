# A trim that was refused took effect later, and deleted messages that were published after the refusal

**Found by** an independent test that followed up suspected faults.

**How it showed.** `weft admin trim 12345` was refused as past the end, while a paused node held a copy. The log grew, the node woke, and 12,345
messages were deleted.

**Cause.** A trim carried only a position, which was checked when it arrived.

**Fix.** That of [late admins' commands](../status/stale-admin-command-deletes.md). A refusal goes through the root's log and uses the revision up, also
when it is the leader alone that refuses, as it does the removal of a voter. If a node refuses by itself while another copy is unanswered, the client
says that the outcome is open.

**Test.** `LateCopiesTest`, "a trim past the end, then more messages" and "a refused removal of a node that stops later".

**Cost.** None beyond that fix's. A trim whose preparation is overtaken by another change is prepared again.
