# Read errors of over 6 s on the only whole root log let the voters start from an old one

**Fixed.** [The fix for shorter errors](store-passing-read-errors-destroy-root-log.md) had left it. It also takes a second voter with an old disk. In the simulator the root went on with 13 of 115 entries.

**Cause.** After 6 s a log that could not be read counted as lost, and a cold start does without f of those.

**Fix.** It counts as lost only on evidence of bad blocks: the same ones fail twice running, and the file's last block can be read. Otherwise the voter answers no survey, so a cold start waits for it, and it goes on reading. It still joins a leader, and `weft admin recover` overrides the wait.

**Tests.** `UnreadableLogTest`. Its case of a log that is replaced unread asked for a cold start under these very errors. It now has a bad block, and two more cases have a leader or a recovery.

**Option that lost.** Waiting after any read error would make one bad block and a power cut need an operator, which `BadBlockTest` forbids.

**Cost.** If a voter's log gives no answer for good, a cold start needs an operator, as it does when that voter is dead. Errors that hit just the same blocks for 6 s and then pass cannot be told from bad blocks.
