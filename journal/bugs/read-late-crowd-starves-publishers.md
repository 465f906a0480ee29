# A crowd of late readers fills the brokers' links, and publishes time out

**Fixed in part.** Found by an independent test of readers on shaped links.

**How it showed.** Within a minute acknowledgements were 30 s late, and messages failed at their delivery timeout. It showed in two of four runs, so one pass proves nothing. Release 0.5 has it too.

**To stage it.** Publish 1 MB/s to three brokers with links of 6 MB/s. Let 48 clients open the topic 40 s back.

**Cause.** `CatchUpQueue` served each session's short fetches at 384 KiB/s whatever the budget said, and did not charge them. Nor were old bytes of open segments charged, or what brokers sent to subscribers.

**Fix.** All of those are charged to [one budget](../one-background-budget.md), which has the figures and the cost.

**What remains.** No publish failed beside 300 late clients, but the ack p99 tripled, where twice is the target. The staging above has not been run again.

**Tests.** `LateCrowdTest`, of which one case is expected to fail, and `CatchUpQueueTest`.
