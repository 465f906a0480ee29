# After a recovery from an old root log, a group kept the commits of transactions whose messages were forgotten

**Fixed.** An independent test of the operator's tools found it. A worker turned 100 orders into invoices after the last voter's log was saved. After the recovery there were 100 orders and no invoice, and the group's lag was 0.

**Cause.** The old log's checkpoints had been deleted, so the recovery took later ones and capped their positions at the log's end. A commit for input below that end stayed, though its transaction lay beyond it.

**Fix.** A group remembers that a transaction has committed for it. The recovery reads such a group's commits from the log that is kept, and takes each slot and each of Kafka's offsets back to the last (`KeptCommits`). A commit is recorded after its transaction's messages, so those are kept too.
If that log has none, a slot stays only if it lies at or below the log's start, and an offset only if it was stored before a revision that the log shows. The others go back to their topics' first kept messages.

| Option | Why not |
| --- | --- |
| Drop the group, or always go to the log's start | It skips input if the program starts at the end, or repeats every transaction in the log |
| Keep earlier commits in the checkpoint | They take memory for each slot, and any bound on them is a guess |
| Treat all groups so | An idle Kafka group cannot be told from one that began in the forgotten log. It would be out of range, and by default skip to the end. A plain commit also stands for work outside the log |

**Test.** `ForgottenTransactionsTest`.

**Cost.** The recovery reads the kept log's slices once more, if there is such a group. A checkpoint has these groups' names twice.

**What remains.** A group is not taken back if 0.6 wrote that checkpoint. Nor is a slot that has no commit in the kept log and stands in the archive, below the brokers' disks. A Kafka group with no record at all in the kept log repeats what its topics keep.
