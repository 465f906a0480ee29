# A second join took slots by force from a member that polled well within `sessionTimeout`

**Found by** an independent test of readers and groups.

**How it showed.** Two members joined 3.5 s apart. The first member lost the second lot of slots after 1.5 s, and 91 messages went to two members.

**Cause.** A member had one clock for revoked slots, and a release did not restart it.

**Fix.** A release restarts it. The limit is also 300 ms longer, since a member hears of a revocation only at its next heartbeat.

**Test.** `MemberLifeTest.slotsThatAreRevokedLater`, and `MemberModelTest` with members that poll every 0.9 of their timeout.

**Cost.** A member that does not poll holds moving slots for 300 ms more. Old clients gain too.
