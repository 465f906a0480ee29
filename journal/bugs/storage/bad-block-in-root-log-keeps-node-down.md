# One unreadable block in a voter's root log keeps the node down, and after a full stop the whole cluster

**Found by** an independent test of the core.

**How it showed.** Three nodes were killed, and one block of one voter's log gave an error when read. That node stopped at every start, and the root waited for it. With a bad block under `segments/write-test`, a broker counted as a failed disk for good.

**Cause.** The log and the roster were read in one call, whose error stopped the node. A log with a bad block became the next spare, and so was written again. The probe used one file for ever.

**Fix.** The log and the roster are read as the journal is: a block that gives an error counts as zeros. So it is damage, a torn last record or nothing, exactly as if it had wrong bytes, and the rules for those hold.
A log that a start or [the scrub](mended-root-log-gives-up-its-spare.md) could not read in full is deleted once its successor has its name. A spare that fails is deleted, and the image is written to a new one. The probe deletes its file after a failure.

An error in an append still stops the node, and its next start then finds the block. An error that would have passed now costs that voter its log, as one of the f, where it used to stop the node.

**Test.** `BadBlockTest`.

**Cost.** On a disk that is full as well, a voter that has deleted such a file may have to wait for room at its next snapshot.
