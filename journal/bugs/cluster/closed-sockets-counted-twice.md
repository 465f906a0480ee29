# A flood of refused clients let some more in than the node had files to spare for

**Found by** `SmallNodeTest.clientsAreTurnedAwayWhileTheNodeCanStillOpenFiles`, which failed now and then on a busy machine.

**How it showed.** Of 800 clients that came after the node had begun to refuse, 16 or more were let in, in 1 run of 14. The node's reserve of descriptors covered them.

**Cause.** From reading. The node takes its open files, less its clients' sockets, for its own. A refused socket was closed at once but left the lobby's count only in a later task, so a count in between found up to 64 descriptors too many.

**Fix.** A socket leaves that count as it closes.

**Test.** `PendingHandshakesTest`, which fails without the fix, and that test, unchanged. With the fix no client was let in in 40 runs.

**Cost.** None.
