# A deleted group took a commit under its old fence, if that was 0

**Found by** an independent test of the core. Release 0.2 has it too.

**How it showed.** A program committed named offsets under the fence that `fenceAsync` gives a new group, which is 0. An admin deleted the group, and the program's next commit brought it back.
So it did under `Long.MAX_VALUE`. And an offset whose name began with `#dropped:` was acknowledged and never shown.

**Cause.** A deletion kept the next fence only if the group's was above 0, which also stands for a group of readers that never had one. The highest fence has no next.
The marks of dropped topics share the names of programs' offsets.

**Fix.** A deletion also keeps a fence if the group has a program's offsets. A name that was deleted under one of the two highest fences takes no more offsets. A name like a mark's is refused.

**Test.** `OwnOffsetsTest`.

**Cost.** A program that always uses fence 0 must take a higher one after a deletion, and each name that it deletes keeps a few bytes of its bucket's quota, as under any other fence.
A group with fence 0 and no offsets left cannot be told from one that never had any, and keeps no fence. No format changes.
