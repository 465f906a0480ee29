# Messages for which a poll has no room are counted as handed out

It was found by [an independent test of readers and groups](../check-of-readers-0.6.md).

**How it showed.** Each member polled once, committed and left, and nothing failed. Of 600 compressed messages, each returned once, 140 had a count of 1 and 320 a count of 2.
Over HTTP it took no compression, and five good messages had a count of 3 when the client first dealt with them. The manual's recipe would have set them aside.

**Cause.** A window covers 512 KiB of stored bytes. A poll ends at 4 MiB of copies, and a round over HTTP at 256 KiB of JSON. The rest of the window stayed counted, once for each member that left before it got there.

A poll that timed out also left a whole window counted, which it had asked for and not returned. A first fix, for full polls only, missed that.

**Fix.** A member takes back all that it has asked for and not handed over whenever it is done with a window: when a poll returns messages, when it goes back, and when reading stops.
That goes ahead of any later commit, release or leave. It is sent only if the group has confirmed the window, so it never uncounts an earlier delivery.

| Option | Why not |
| --- | --- |
| A smaller window | No stored size bounds what a batch expands to, or its JSON. Not built |
| Return the whole window in any case | It breaks the bounds on a poll's memory. Not built |
| Take back only at a leave or a release | A crash would leave the rest counted, and crashes are what the count is for. Not built |

**Cost.** Such a poll costs the group two records, where the rest of a window cost none.

**What remains.** A stream over HTTP sends its next round as soon as a commit is stored. So a client that commits and leaves has been handed one round more than it dealt with.
A member that crashes or is dropped between the count and the poll leaves that window counted, since nobody can tell whether it was handed over.

**Test.** `PoisonMessageTest.messagesForWhichAPollHadNoRoomAreNotCounted`, and the two tests `aWindowThatNoPollReturned...` there.
