# Slots that came back during `onRevoked` were read again from before its commit

**Found by** an independent test of readers and groups.

**How it showed.** A newcomer left while the old owner was in `onRevoked`. 482 of 1,000 committed messages came again.

**Cause.** A heartbeat fetched the next assignment, with the positions of that moment, before the commit had arrived.

**Fix.** From taking an assignment that revokes slots, a member takes only assignments that were asked for after its release was answered. A release is sent until it is answered. An assignment that has to wait renews no lease.

**Test.** `MemberLifeTest.slotsThatComeBack`, `MemberModelTest.orderlyMembersSeeEachMessageOnce`.

**Cost.** A change during a handover reaches the member up to one heartbeat later. It needs a new client.
