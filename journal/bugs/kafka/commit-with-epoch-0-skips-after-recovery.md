# After a recovery or a restore, a Kafka commit with the leader epoch 0 made its group skip

**Found by** a review of [the fix for unset epochs](kafka-commit-with-unset-epoch.md), as a lead. No release has it.

**How it showed.** Release 0.1 created a cluster, whose history so has the epoch 0. After the upgrade, a kafka-python 2.3 program read three records, and the cluster was restored to just after the first.
It got three new records, and the program committed the offset 3 with its last record's `leader_epoch`. The commit was taken, and the group's next consumer got only the last of the new records.

**Cause.** From sarama, kafka-python and unnamed clients, the epoch 0 always counted as none.

**Fix.** It is checked for every client if one of the cluster's earlier histories had it (`LeaderEpochs.highestCommit`). The same program now gets `OFFSET_OUT_OF_RANGE`, and the next consumer gets all records.

**Test.** `LeaderEpochsTest`.

**Cost.** In a cluster that release 0.1 created and that has been recovered or restored, a program that commits 0 for no epoch is refused, as in release 0.2. It must send -1.

**Not taken.** A newly created cluster still takes 0 from those clients as none. It knows nothing of the cluster that it replaced, and an unset field gives the same request.
