# After a rollback with clocks behind, nodes can look for a forgotten leader for good

**Found by** a test of [the fix for rollbacks with wrong clocks](rollback-unseen-when-clocks-go-back.md).

**How it showed.** In the simulator, two of three voters were replaced, and the first three then went back to old disks and clocks. Nodes that ran through it named the forgotten leader to the voters, and were killed before those had elected one. No node could join afterwards.

**Cause.** Nodes keep the highest leader term that they have heard of. A leader passes that only if a node shows a view of it, or if most of its voters follow, and neither holds here.

**Fix.** A node without news hands its view's history and term to each node that it compares leaders with. Those show it to a leader in its stead, so the proof lasts as long as the term is remembered.
To pass any higher term would let a root that a recovery has replaced draw the new one's nodes away.

**Cost.** About 70 bytes in each such question and answer. Nodes of earlier releases hand nothing on.

**Considered**, and not built:

| Idea | Why not |
| --- | --- |
| A node that has not joined forgets a leader that it cannot reach | Its peers tell it again at once. To refuse the term for good could keep it from a real leader after a partition |
| A leader passes any term if all of its own voters follow it | So do those of a root that a recovery has replaced, if it has taken new voters since |
| A restarted broker shows the term in its `seen.*` file | The file has no lineage to compare, and a term in which nothing was stored leaves none |

**Test.** `RollbackWithClocksTest.alsoIfMostVotersWereReplaced`, which failed before.
