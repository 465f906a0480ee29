# A listener that threw anything but a `RuntimeException` made the reader lose its assignment

**Found by** an independent test of readers and groups.

**How it showed.** After `onRevoked` threw an `IOException`, the reader kept all slots until the group took them by force.

**Cause.** `Announcer` caught only `RuntimeException`, and the assignment had been taken from the inbox by then.

**Fix.** It keeps back whatever is thrown, and the poll or the close throws that once the change is complete.

**Test.** `MemberLifeTest.slotsMoveAndTheMemberLeaves`, `MemberModelTest`.

**Cost.** None. It needs a new client.
