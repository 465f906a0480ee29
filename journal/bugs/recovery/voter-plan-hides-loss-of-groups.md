# The plan of a recovery of voters says "all up to there is kept", and every group and name is lost

**Found by** an independent test of the operator's tools.

**How it showed.** One voter was away for a minute, and the other two then lost their logs. The plan said that all up to the old log's end was kept. After it was accepted, the log stopped for lost segments, and a second
recovery emptied all 1,024 buckets, though no broker had lost a byte. An accepted rollback did the same.

**Cause.** The old log names checkpoints that were deleted once later ones covered them. The root had forgotten the later ones, so brokers deleted those too. A trimmed log cannot be replayed from its start.

**Fix.** A checkpoint now says its history and how far the log had come. Brokers neither delete nor cut checkpoints of an earlier history until every bucket has one in a later segment.
The second recovery takes the latest of them for each bucket that it cannot replay. The first plan, and each advice to accept a rollback, say what can still be lost.

Why that skips nothing:

- A checkpoint is stored only after its slice has been granted, so it is a committed state of its history. Only ancestors of the present history count, and only segments from the lost checkpoint's on.
- The state is cut at the position where the histories part. A rollback is found only after a while, so the cut is also no later than the last slice of the lost checkpoint's generation, which no rollback outlives.
- A group's position at or below the cut is about the same messages in both histories. One above goes back to the cut. So do Kafka's offsets. Offsets of a program's own may count forgotten messages, so such a group is dropped and listed.
- A name goes back to the messages that the slices show below the cut, plus those of the rest that cannot all be forgotten ones. After an earlier recovery the slices may show too many, and only the second bound is used.

Whom it could hurt: a group keeps its later commits, so a program that read a kept message and published a forgotten one does not read it again. A recovery that gives up segments has always done that.
A name whose early messages are trimmed can go back further than it must, and repeat messages. The plan lists it.

Not done: keeping a round of old checkpoints for as long as the epoch log. That would be exact, but it holds up trims in every cluster, and fails once the trim point passes the old log's end.

**Test.** `StaleRootTest`, for a recovery of voters and for a rollback.

**Cost.** 20 bytes in each checkpoint. After a recovery, a few segments of checkpoints stay for about one more round.
