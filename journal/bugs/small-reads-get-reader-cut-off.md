# A slow reader is disconnected when the memory for answers fills while its small reads are on the disk

**Open.** It was found by tracing row 25 of [the records](../records.md).

**How it showed.** With [an unrelated change of timing](../alternatives/descriptors-by-shard.patch), `CrowdedReadersTest` saw a node cut a reader off as `FetchLane` sent a read's answer. That test leaves a share of 64 KiB. With the same patch it passes today, by its timing.

**Cause.** `FlowControl.reserve` lets answers of up to 64 KiB go without a reservation while less than half of the share is spent. They count only when they are sent. If the share has filled by then, a backlog may grow by 64 KiB, which two such answers can pass.

**What is left to do.** Charge small answers when they are promised. That changes every read's path, and has not been tried.
Letting the promised answers pass the backlog's limit would change no timing, but each connection could then exceed the share by all its reads under way. That is worse than a reconnection.

**What to do.** Nothing: the reader connects again.

**Test.** `PromisedAnswersTest` is expected to fail.
