# One voter's folder from an earlier cluster overwrote the root's log of the other two

**Found by** an independent test of the admin commands.

**How it showed.** At a cold start one voter had the folder of an earlier cluster, which had seen more elections. The others
copied its log, and 1,000 acknowledged messages were gone.

**Cause.** Logs were ordered by term and index alone. Under a running leader such a log was also kept as a learner's.

**Fix.** After each answer to a survey, `OriginCheck` compares the two logs' origins. A voter with another one counts as missing,
and a node stops if such voters lead or are a majority. The origin is found by replaying the log in a blank root, so it cannot
disagree with the log, and logs of earlier releases have one too. The last entry is left out, since it may never commit. Voters of
earlier releases cannot be asked.

**Test.** `ForeignFolderTest.aVotersFolderOfAnEarlierClusterIsRefused` and `twoVotersOfDifferentClustersWaitAndSayWhy`.

**Cost.** A voter replays its log once more at its start, and each survey takes one more round trip. There is one new request
between voters. Reasoned, not measured.

**Tried and failed.** The first version trusted the running state machine. Just after a restore that still has the snapshot of the
cluster that was backed up, and the voters refused each other.
