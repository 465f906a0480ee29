# A voter with an empty disk follows another cluster's log, and the voter with the right one stops

**Fixed.** A simulated test of foreign folders showed it. It has not been tried on real processes.

**How it shows.** All three voters are stopped. One has an empty folder, and one is given its folder of an earlier cluster with the same id. That is two faults at f = 1, but no folder need be lost: a voter that has lagged since the cluster was created does the same.
The empty voter copies the earlier cluster's log. The third then stops as outvoted, with its log untouched, and its message suggests empty folders, which would delete the only right log.

**Cause.** `OriginCheck` finds every log comparable while its own node has no origin, so the node takes the one with the higher term. A first voter that has yet to store an entry has no origin either.

**Fix.** Such a node asks each voter where its log comes from, and waits for an operator while two are not comparable, since it cannot know which is right. That covers logs of one cluster that two recoveries or a rollback have forked, which has no test of its own.

**Cost.** One more call to each voter in each round of a start without a log.

**Tests.** `ForeignFolderTest.anEmptyVoterDoesNotChooseBetweenTheLogsOfTwoClusters` and `norDoesOneThatHasLaggedSinceTheClusterWasCreated` fail without the fix. With it the cluster goes on once the voter has its own folder back.
`aVotersFolderOfAnEarlierClusterIsRefused` met this by chance: it stopped a new cluster before one voter had an entry. One log then stood against one, so nothing could single out the foreign folder. The set-up of that class now waits for every voter first, and its tests assert what they did before.
