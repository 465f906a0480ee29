# A trim just after an upgrade from 0.1 goes untold to consumers of many topics

**Found by** an independent test of [sending the table in pieces](fix20-large-table-stops-summaries.md).

**How it showed.** A cluster of 0.1 with 5,000 or 9,900 topics of three partitions was upgraded, and trimmed as soon as a node logged the end. In 3 of 6 runs, 43 to 119 of about 200 partitions kept too low an earliest offset,
and a consumer passed a trimmed record with no error. It did not show with 200 topics (one run), 20 s later (two), or before the table went in pieces (four).

**Cause.** The root of 0.1 knows no numbers of partitions. It learns them from the listeners after the upgrade, and no trim waits for that. A topic that it has not heard of is taken to have `kafka.partitions`.
The pieces lengthen that time. They stay, since without them a large table stopped all new topics' summaries for good.

**Open.** No fix was built. Waiting for a listener would hold up every trim of a cluster that has none any more.

**Left to try.** Have the first trim after an upgrade read the table itself, as `PartitionSetter` does, and note the numbers first.

**Test.** `UntoldLossTest.aTrimFromBeforeAListenerHasPassedOnItsTableIsTold` is expected to fail.
