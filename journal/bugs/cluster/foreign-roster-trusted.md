# A spare's roster of another cluster was trusted

**Found by** a review of the fixes to voters, and then shown on real processes.

**How it showed.** A voter came to a cold start with the folder of an earlier cluster, in which it had retired. Its roster looked later than
the others' logs, so they waited for voters that this cluster never had.

**Cause.** A roster held members, a term and an index, and no origin.

**Fix.** A roster holds the leader's `LogLineage`, and is compared as a log is. A search for the voters believes only the origin that most
nodes answer with.

**Test.** `ForeignFolderTest.aSparesRosterOfAnEarlierClusterIsRefused` and `aSearchForTheVotersDoesNotBelieveAForeignRoster`.

**Cost.** A spare's question to the leader, every 10 s, takes one more round trip. A roster from a leader of an earlier release has no origin
until a leader of this one answers.
