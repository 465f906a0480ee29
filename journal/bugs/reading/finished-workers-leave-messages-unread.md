# All workers of a batch job finished, and some messages had been handed to none

**Found by** an independent test of the clients.

**How it showed.** Three members of a key-sharing group with `untilEnd()` ran until `isFinished()`, and closed. They had got 2,500 of 3,000 messages. With free-running threads it showed in 2 of 44 jobs. Release 0.2 does the same.

**Cause.** A joiner gets its slots in instalments, as each owner polls. `isFinished()` looked only at the slots that it had, so it stopped after the first instalment. The second owner then gave it the rest unread, and finished too.

**Fix.** An assignment marks the slots that are on their way to its member (`Assignment.COMING`). A member is not finished while one of those stands below its end, or one that it has been given since its last poll. Its polls wait meanwhile.

A slot leaves a member that is still reading only for one that it is marked for. A joiner has those marks from its first assignment, and later joins move slots only to the joiners. So each slot is read to the end by somebody, unless a member fails or leaves before it has finished.
Nobody waits for another's commit, only for a release, which comes with the owner's next poll, its close or its session timeout.

**Test.** `FinishingTest`. Its three staged cases fail without the fix, and so does one of its seeds.

**Cost.** Beside a member that does not poll, finishing can take a session timeout longer. If a member leaves without committing, one that has yet to ask `isFinished()` reads those messages again.
It needs the new client, and the new release on the node that holds the group. The mark is a value in a field that earlier clients read only for their own slots, so no record changed.

**Tried and failed.** On paper, a member waited until its whole group had committed up to the end, as a standby does. Members that commit only as they close would wait for each other for good.
