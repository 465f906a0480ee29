# Large commits on full disks stopped the root

**Fixed in 0.7.** Found by an independent test of transactions.

**How it showed.** Forty transactions of 32,000 batches committed on disks that were full to the last byte. The voters waited for space, the root had no leader, and no trim worked.

**Cause.** A slice that cannot be stored goes into the root's log, and a commit's has about 14 bytes for each batch. Commits were refused only at a shortage's second level, which the leader declares after the bytes have come.

**Fix.** No commit is made during a shortage. Some are sealed before anybody has noticed the full disks. For those each shard has its part of 1 MiB in the root's log.
If they need more, it proposes none of them and asks for a new generation, which takes them back. Their senders repeat them, and wait.

| Option | Why not |
| --- | --- |
| Only refuse commits during a shortage | The leader declares one half a second or more after the disks are full |
| The root refuses large inline slices | The slices behind them close the segments that a trim needs |
| A lease from the leader for each large commit | A round trip and a queue for every large commit, and a ledger that an election loses |

**Test.** `WaitingCommitsTest.largeCommitsOnFullDisksWaitForATrim`.

**Cost.** Small commits also wait during a shortage, as groups' commits do. One takeover of a shard that is caught so.
