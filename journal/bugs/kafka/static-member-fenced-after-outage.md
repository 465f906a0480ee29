# A static member was fenced after an outage, though it had no rival

**Found by** an independent test of the fixes, whose script is lost.

**How it showed.** A consumer with `group.instance.id` got the fatal `FENCED_INSTANCE_ID`. Which of the ways below it took is not known.

**Cause.** Any unknown id was fenced if its instance had another, unless [a resumed roster](kafka-static-member-fenced.md) was too old for it. Reading
the code gave four ways to that with one process:

- A listener that was cut off kept the group in memory while another coordinated it, and then fenced the id that the other had given out.
- Such a listener gave out an id that looked older than the stored roster.
- A join on an abandoned connection reached a coordinator whose roster lacked the instance, and took its place.
- librdkafka retries a commit as it was, with the id that it had before its session expired.

**Fix.** A coordinator checks that it still holds the group before it fences a static member or gives one an id. It fences only in favour of a member
that is surely later and alive. librdkafka's commit gets `REBALANCE_IN_PROGRESS`, and its heartbeat tells of a real fence.

**Test.** In `KafkaAbandonedRequestsTest`: `aDeposedCoordinatorDoesNotFenceAMemberThatItsSuccessorTookIn`, `aDeposedCoordinatorGivesAStaticMemberNoId`,
`aJoinThatWasGivenUpDoesNotFenceTheRunThatFollowedIt` and `librdkafkaIsNotFencedForACommitUnderItsFormerId`.

**Cost.** A static member's first join takes one more write. If an expired run returns while its successor is still joining, the successor is the one to be fenced.
