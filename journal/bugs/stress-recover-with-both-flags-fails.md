# `weft admin recover --accept-data-loss --accept-repeats` recovered, then failed, and accepted no repeats

**Found by** an independent test. The command ended with status 1 and "the cluster has been replaced or recovered", so a script took a recovery for a failed one.

**Cause.** The second consent went through the recovery's client, which keeps to the history that has just ended.

**Fix.** It goes through a new client, without `--history-id`, and again if that meets a node which still has the old history. If it cannot be given, the command says that the recovery was made, and what is left to run.

**The other commands** were read for work that follows their change.

| Command | What was found |
| --- | --- |
| `drain`, `reshard`, `move` | They failed if no node answered while they waited, though the change went on. They now wait on, as they do for a leader |
| `trim` | It failed if the status or the recovery after it did. It now warns. It still fails with a plan that needs consent, and says that the log is trimmed |
| `backup`, and the warning after a drain | Already fail nothing afterwards |
| Any change whose answer is lost | Already says that it may have taken effect |

**Test.** `RecoveryCommandsTest.oneCommandGivesBothConsents` and `AwaitTest`. The trim's warning has none.
