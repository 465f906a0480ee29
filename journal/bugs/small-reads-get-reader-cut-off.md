# A slow reader is disconnected when the memory for answers fills while its small reads are on the disk

**Fixed.** It was found by tracing row 25 of [the records](../records.md).

**Cause.** `FlowControl.reserve` let answers of up to 64 KiB go without a reservation while less than half of the share was spent. They counted only when they were sent. If the share had filled by then, a backlog could grow by 64 KiB, which two such answers can pass.
`FetchLane` kept a sum of its own against that, but forgot it whenever a later answer took a turn.

**Fix.** `FlowControl` counts a connection's small answers from their promise until they are sent, and all together get the 64 KiB. Any further one takes its turn. `FetchLane`'s sum is gone.

| Option | Why it lost |
| --- | --- |
| Every answer takes a turn in the share's queue | Each small read would take a lock that all loops share |
| Let promised answers pass the backlog's limit | Each connection could exceed the share by all its reads under way |

**Test.** `PromisedAnswersTest`.
