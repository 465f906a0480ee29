# A paused node put a group's old topics back, and the group was then refused until it was reset

**Found by** an independent test that followed up suspected faults.

**How it showed.** A late copy of a join with one topic reached an empty group that had gone on to two. The group then counted the second as dropped.

**Cause.** That of [the join that undid a deletion](stale-join-undoes-delete.md), with no deletion.

**Fix.** The same. Any member's leave counts against a late join on other terms, as a deletion does.

**Test.** `LateCopiesTest`, "a join, then one with other topics".

**Cost.** None beyond that fix's.
