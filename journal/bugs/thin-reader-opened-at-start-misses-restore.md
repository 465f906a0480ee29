# A reader that opens while its node starts has no history, and skips messages after a restore

**Fixed.** Found by an independent test of the Python and Node.js clients.

**How it shows.** A Python reader's `history` was `None`. After a restore it went from `old-19` to `new-20` with no error, and never got `new-10` to `new-19`. A new reader with its stored `bookmark` and `history` did the same. Both should fail as `other_history`. Node.js has the same code, and was not run.

**To stage it.** Open a reader at a node that listens but has not joined yet. Later restore the cluster from an older backup, and publish. A reader that opens at a ready cluster fails as it should.

**Cause, from reading the code.** `ApiHandler` applies `HistoryCheck` once, when the request arrives, and that leaves `Weft-History` out while the node does not know its history. The read then waits for the join, and nothing adds the header. Both clients accept an answer without it.

**Fix.** An answer's head names the history that the node has by then, if it had none when the request came (`HistoryCheck`). That holds for members and publishers too.
Both clients take a stream without the header, as a node of 0.6 can give, for a passing failure, and open it again.

**Test.** `StreamHistoryTest.oneThatOpensBeforeItsNodeHasJoinedIsRefusedOrToldIt`.

**Cost.** A proxy must pass `Weft-History` on to members too. Readers needed Weft's headers already.
