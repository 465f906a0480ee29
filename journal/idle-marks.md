# Silence counts across a shard's owners

**The problem.** Each owner counted a publisher's silence from its own start, so [frequent moves kept dead ones for good](bugs/order-moves-keep-idle-publishers.md).

| Option | Why not, or why |
| --- | --- |
| Store the time of day of the last use | A step of a clock would expire living publishers, and so would a long outage |
| Hand the ages over with the shard | A crash or a restart hands over nothing |
| Put the ages into checkpoints only | A standby follows the slices, and loads no later checkpoint |
| Record every identity that falls idle | A shard that never moves would write records that nobody needs |
| **Record the silence of those that this owner has never heard from** | Chosen. It is one more record in the slice, and a part of the checkpoint, from format 5 on |

Only the last was built. A mark names the identity and its next sequence, so an open or an outcome voids it, and ordering writes nothing more.
A repeat leaves no record, so the owner takes the mark back at the bucket's next checkpoint. If the shard moves before that, the next owner counts from the last outcome and not from the repeat.
The proof that a late batch was not ordered still holds then, since it rests on outcomes alone.

The rounds have a pace of their own. The checkpoints' round could meet a bucket at the very start of each generation, and would then never add anything.
