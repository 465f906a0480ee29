# A leader with a choked link needed two requests to hand over

**Fixed.** Found when a change of timing made `SlowNodeTest.theTailIsBackWithinASecond` fail at d1c43501, with the leader's link capped at 200 kB/s. Times are simulated.

**How it showed.** The leader found itself slow after 0.4 s, but its successor led only after just over a second. Publishers' p99 was then 758 ms, against the usual 5 ms.

**Cause.** A follower has one append in flight at a time. So the request to take over arrived before the last entry, and was dropped.
The entry came 77 ms later. Its acknowledgement and the second request then waited in the link's queues for another 240 ms, while the leader's late beats kept the followers from electing another.

**Fix.** A voter keeps a request that is ahead of its log, and tries it again after each append. It forgets it in a new term, or when it stands by itself.
To Raft this is a request that came late. There is no new message or timer. The leader still asks again, which voters of older releases need.

**Test.** That one, unchanged, now has 5.5 ms. `LeadershipTest.aSuccessorThatLacksEntriesNeedsNoSecondRequest` failed for 6 of its 10 seeds before.

**Cost.** None. The request and the last entries still wait in the choked link's queue.
