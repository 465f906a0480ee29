# With a Kafka listener, a heavy load could outrun retention

**Found by** a review of [the fix for retention that stopped under load](retention-stops-under-load.md).

**How it showed.** Three nodes with `retention.bytes=64MiB` got 200,000 messages a second over 40,960 partitions. After 39 s one held 729 MiB, and status said ready.
Release 0.2 trims on time, and leaves consumers untold.

**Cause.** A trim waits until it knows what each partition loses. Where the brokers' notes overflow, or a partition is quiet, one node must read the log for that.

**Fix.** Retention is behind while the log keeps something that was an eighth beyond a limit 2 s ago. The leader then puts the log's present size in the view, and brokers
answer `BUSY` while it holds that many messages, or an eighth more bytes. `weft status` says that it is behind, and "not ready" if publishers get no room for 10 s.

The bound does not depend on how fast anybody reads. Either nothing is kept beyond the limit, an eighth and 2 s of load, or the log is no larger than when that stopped
being so, plus what the lanes have in flight. The size is the log's own and not the limit's, so a lowered limit slows only publishers that are faster than the trims.
Those go in steps of about a second. The rule holds back batches and decides no outcome, so a wrong guess about timing costs only time.

Two faults in the reading showed on the way. With 2 MiB in flight, it filled a thin link ahead of the leader's votes, and got it deposed. Now it asks for a tenth of a second's worth.
And it went on after the term had ended, so the scans of many terms piled up until no term lasted. Now they end with the term.

**Test.** `TrimProgressTest.retentionKeepsUpThoughTheLogGrowsFasterThanTheLeaderReads` and `RetentionPaceTest`. The same real load left 183 MiB on a node.

**Cost.** Such a load gets only the leader's pace: about 25,000 messages a second in that run, on a machine with five times more work than cores. Batches that waited
beyond their timeout were lost with an error. If all holders of the oldest messages are down, which is beyond f, publishers wait once retention is behind, though other brokers have room.
If new messages are much smaller than the old, publishers are slowed more than the disks require. A scan over a link with 100 ms of delay gets about 1 MB a second.

**Tried and failed.**

- Bounds in the leader's memory: each election granted more room. They are in the view, and a new leader is behind at once if it finds a broker an eighth over its limit.
- Only stopping and releasing publishers by bytes: each release let their whole backlog in. Lanes now count messages against the bound themselves.
- Counting only closed segments: the bytes jumped when open ones closed, and stopped publishers for nothing.

**Considered.** Reading on the brokers would raise the pace, but any pace can be outrun.
