# A crowd of late readers fills the brokers' links, and publishes time out

**Open.** Found by an independent test of readers on shaped links.

**How it shows.** Within a minute acknowledgements were 30 s late, and messages failed at their delivery timeout. It showed in two of four runs, so one pass proves nothing. Release 0.5 has it too.

**To stage it.** Publish 1 MB/s to three brokers with links of 6 MB/s. Let 48 clients open the topic 40 s back. With four, acknowledgements take at most 1.1 s.

**Cause.** `CatchUpQueue` serves each session's short fetches at 384 KiB/s whatever the budget says, and does not charge them. A late reader's fetches stay that short while answers queue, so the readers' total has no bound.

**Fix to try.** Charge every byte that can wait to one budget at each node. Without the exemption, the same run's acknowledgements were at most 1.7 s late.

**Test.** None yet.
