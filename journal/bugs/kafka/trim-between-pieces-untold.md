# A trim just after an upgrade from 0.1 goes untold to consumers of many topics

**Found by** an independent test of [sending the table in pieces](../retention/large-table-stops-summaries.md).

**How it showed.** A cluster of 0.1 with 5,000 or 9,900 topics of three partitions was upgraded, and trimmed as soon as a node logged the end. In 3 of 6 runs, 43 to 119 of about 200 partitions kept too low an earliest offset,
and a consumer passed a trimmed record with no error. It did not show with 200 topics (one run), 20 s later (two), or before the table went in pieces (four).

**Cause.** The root of 0.1 knows no numbers of partitions. It learns them from the listeners after the upgrade, and no trim waits for that. A topic that it has not heard of is taken to have `kafka.partitions`.
The pieces lengthen that time. They stay, since without them a large table stopped all new topics' summaries for good.

**Fix.** In 0.4 the root adopts every topic with its partitions before the index counts, and [a trim waits for the index](../../one-trim.md). In 0.3 no fix was built, since waiting for a listener would
have held up every trim of a cluster that has none any more.

**Test.** `TrimInAnUpgradeTest`.
