# With large messages in the log, retention that was behind stopped every publisher

**Found by** an independent test of [the fix that paces publishers](retention-outrun-by-partitioned-load.md), on real processes. Release 0.2 does not have it.

**How it showed.** Six nodes at 150 Mbit/s had 1,200 messages of 900 kB, and `retention.bytes` was lowered. A publisher of five small messages a second got no answer for over 30 s, and up to 70 of its 275 messages failed.

**Cause.** While retention was behind, only a trim made room for publishers, and only for as many messages as it took. A trim's step was never below 1,024 positions, which was 920 MB to read here.

**Fix.** Two things, of which each helps alone.

- Publishers no longer depend on the next trim. Beyond the log's bounds each lane takes a trickle, in equal shares for the publishers that ask. Its rate follows the bytes that are left of the
  eighth by which the log may grow, and is never below 4 KiB a second. So small messages get the room that large ones leave, and a loud publisher uses the room up ever more slowly.
  A segment's bytes count once, so that the copies which a repair or a drain adds take no room from publishers.
- Steps begin at 8 positions, and double while they take under a second. One that has grown on small messages and then takes 5 s is given up, and steps begin at 8 again. The same holds for reading holes.

**Why it is right.** The trickle holds back batches and decides no outcome. A publisher spends only what it has earned since it first asked, so a lane stays within its rate however many
come and go. A step that is given up trims nothing, since `TrimIfKnown` refuses any doubt, and the smallest step is never given up, so trims always get on.

**Test.** In `RetentionPaceTest`, `aQuietPublisherGetsThroughWhileLargeMessagesAreReadOverThinLinks` and the six that follow it. No test adds copies while retention is behind.

**Cost.** While the leader can read nothing, the log grows by up to 4 KiB a second in each lane. Publishers that want more than their share still wait for trims, and can time out.
A new leader takes seven more steps to reach its old pace, and a step that is given up wastes 5 s.

**Tried and failed.** A trickle at a fixed rate of 8 KiB a second or more, in which a new publisher could at once send a second's worth and one message of any size, until a reserve was used up. With changing leaders the log
outgrew the bound of `aLoadThatOutrunsTheLeaderIsSlowedAndLosesNothing`, 12,504 messages against 12,000.
