# Messages for which a poll has no room are counted as handed out

It was found by [an independent test of readers and groups](../check-of-readers-0.6.md).

**How it showed.** Each member polled once, committed and left, and nothing failed. Of 600 compressed messages, each returned once, 140 had a count of 1 and 320 a count of 2.
Over HTTP it took no compression, and five good messages had a count of 3 when the client first dealt with them. The manual's recipe would have set them aside.

**Cause.** A window covers 512 KiB of stored bytes. A poll ends at 4 MiB of copies, and a round over HTTP at 256 KiB of JSON. The rest of the window stayed counted, once for each member that left before it got there.

**Fix.** A poll that ends for want of room takes the rest of its window back, ahead of any commit, release or leave.

| Option | Why not |
| --- | --- |
| A smaller window | No stored size bounds what a batch expands to, or its JSON. Not built |
| Return the whole window in any case | It breaks the bounds on a poll's memory. Not built |
| Take back only at a leave or a release | A crash would leave the rest counted, and crashes are what the count is for. Not built |

**Cost.** Such a poll costs the group two records, where the rest of a window cost none.

**Open in part.** A window that a poll asked for and did not return stays counted after a close, a seek or a release.
[A patch](../alternatives/take-back-unreturned-window.patch) takes it back, and only the patch has tests of it. It is held back until the product simulation has passed with it.

**What remains.** A stream over HTTP sends its next round as soon as a commit is stored. So a client that commits and leaves has been handed one round more than it dealt with.

**Test.** `PoisonMessageTest.messagesForWhichAPollHadNoRoomAreNotCounted`.
