# A client that was further away could never join a busy group, or make an admin's change

**Found by** an independent test of the fixes.

**How it showed.** A nearby worker joined and left a group, or changed a setting, every 20 ms. The same call from 100 ms away timed out on a healthy cluster.

**Cause.** [The guard against late copies](../../../docs/internals/late-copies.md) turned a join away after any member's leave, and a change after any other. The revision with which a sender asks again is a round trip old.

**Fix.** A join on the group's present terms is turned away only after a reset, a deletion or its own member's leave, which a bucket remembers in 64 marks by hash. Admins' changes keep their one revision, but the root's leader takes them in order of arrival, and a sender that is turned away keeps its turn for up to a second (`AdminQueue`). That only delays requests, so the guard is as strict as before.

**Test.** `FarClientsTest`.

**Cost.** A far admin holds the others up for one round trip, and a late copy for up to a second. Admins that are about a second away, or run release 0.1 or 0.2, [got their turn later](../status/old-or-very-far-admin-starved.md). A bucket takes 512 bytes more after its first leave. No format changes. Reasoned, not measured.

**Tried and failed.** A revision for each subject was dropped on paper: two admins that change the same setting, as here, would still starve each other.
