# A broker's folder from an earlier cluster with the same `cluster.id` was adopted, and its messages were served

**Found by** an independent test of the admin commands.

**How it showed.** A cluster was started afresh, and a broker joined later with its old folder. Repair listed the old files as
copies, and readers got old messages at acknowledged positions.

**Cause.** A folder named only its `cluster.id`. Segment ids count from 1 in every cluster, and a record's checksum covers only
segment, offset and length.

**Fix.** A cluster has an `Origin`, which recoveries keep. A folder of segments is marked with it, and `FolderCheck` compares the
two before the store starts, so nothing of a foreign folder is located, repaired from or shed. A cluster of this release refuses
segments without a mark. An upgraded one compares a sample of them with other brokers' copies (`CopySample`). That check passes if
no other copy can be had within a second, since a folder may hold the last one.

**Test.** `ForeignFolderTest.aBrokersFolderOfAnEarlierClusterIsRefused` and
`anUpgradedClusterTellsUnmarkedSegmentsByTheirRecords`.

**Cost.** One empty file and one sync at a broker's start. The first start after an upgrade can take a second longer. A wrong
folder needs an operator. Reasoned, not measured.

**Tried and failed.** Stamping each folder with its history and last leader term was weighed and not built. It needs a list of
ancestors at the root, and a sync at every election before a broker may store.
