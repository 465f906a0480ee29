# With large messages in the log, retention that was behind stopped every publisher

**Found by** an independent test of [the fix that paces publishers](retention-outrun-by-partitioned-load.md), on real processes. Release 0.2 does not have it.

**How it showed.** Six nodes at 150 Mbit/s had 1,200 messages of 900 kB, and `retention.bytes` was lowered. A publisher of five small messages a second got no answer for over 30 s, and up to 70 of its 275 messages failed.

**Cause.** While retention is behind, only a trim makes room for publishers. A trim's step was never below 1,024 positions, which was 920 MB to read here.

**Fix.** Steps begin at 8 positions, and double while they take under a second. In the same run no message now fails, and the longest wait is 0.3 s.

**Open.** Publishers still get nothing while one step lasts. That can be long if a step that has grown on small messages meets large ones, or if the leader cannot read. From reading, copies that repair or a drain adds
meanwhile count against the log's bytes and may stop publishers too, and a fast publisher of small messages is held to the number of large ones that are trimmed.

**Test.** `RetentionPaceTest.aQuietPublisherGetsThroughWhileLargeMessagesAreReadOverThinLinks`. `soItDoesHoweverLongOneStepTakes` is expected to fail.

**Cost.** A new leader takes seven more steps to reach its old pace.

**Tried and failed.** Letting each lane take a trickle beyond the bounds, of 8 KiB/s or more, until a reserve is used up. Quiet publishers got through, but with changing leaders the log outgrew the bound of
`aLoadThatOutrunsTheLeaderIsSlowedAndLosesNothing`, 12,504 messages against 12,000.
