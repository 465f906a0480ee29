# Readers and members over HTTP go on through a recovery with no error

**Fixed.** Found by an independent test of the Python and Node.js clients.

**How it shows.** Readers and members of both clients went from `old-4` to `new-0`, where they should fail as `other_history`. They kept five messages that the log no longer has. Publishers did fail.

**To stage it.** Wipe both brokers' disks and run `weft admin recover --accept-data-loss`, while the node that serves the streams keeps running. If that node restarts, all fail as they should.

**Cause, from reading the code.** `HistoryCheck` runs only when a request arrives, and `HistoryGate.enter` ends no open stream. The stream's reader belongs to the node's own client, which is bound to no history, so it connects again and reads on.

**Fix.** Every step of a read, and of any request that names a `history`, first compares the node's history with its own (`Exchange.attempt`). A node enters a history before anything of it reaches a loop, so nothing of the new one is printed.
A stream that has nothing to print ends at its next heartbeat. A publish that names a history is refused if that changes while it waits for its quota or its body.

**Test.** `StreamHistoryTest.aRecoveryEndsItThoughItsNodeKeepsRunning`, for two kinds of reader and a member.

**Cost.** One volatile read for each piece of an answer.
