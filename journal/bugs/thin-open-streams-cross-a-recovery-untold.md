# Readers and members over HTTP go on through a recovery with no error

**Open.** Found by an independent test of the Python and Node.js clients.

**How it shows.** Readers and members of both clients went from `old-4` to `new-0`, where they should fail as `other_history`. They kept five messages that the log no longer has. Publishers did fail.

**To stage it.** Wipe both brokers' disks and run `weft admin recover --accept-data-loss`, while the node that serves the streams keeps running. If that node restarts, all fail as they should.

**Cause, from reading the code.** `HistoryCheck` runs only when a request arrives, and `HistoryGate.enter` ends no open stream. The stream's reader belongs to the node's own client, which is bound to no history, so it connects again and reads on.

**Fix to try.** Bind every session to a history, and end it with the cause as soon as that changes.

**Test.** `StreamHistoryTest.aRecoveryEndsItThoughItsNodeKeepsRunning`, which is expected to fail. It covers a plain reader.
