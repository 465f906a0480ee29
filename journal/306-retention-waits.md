# 306. Never out of range on a doubt, and retention waits to remove the doubt

**Problem.** Entry 301 told a consumer in doubt "out of range" and steered its reset to the first kept record. The audit showed that to be
wrong with no fault at all. A default Java consumer stood one position below the trim point on four partitions, of which three had lost nothing.
It worked for 35 s between two polls, the listener had forgotten it after 30, and it skipped 1,123, 1,171 and 830 kept records. No longer memory
mends that: the reset may come at any time, to any listener. A hole that retention took also reset 11 consumers that had caught up.

**Choice.** Out of range means a certain loss. In doubt the fetch serves the first kept record, and the doubt itself is made rare.

| Source of doubt | Now |
| --- | --- |
| Retention takes a hole, or unsorted messages | It waits until the summaries are whole below the position |
| Retention cuts a run | The edge is read first, as for an admin's trim |
| Between storing an edge and the trim, the old edge was gone | One command does both |
| An admin's trim read for 1 s, too short on a loaded machine after an upgrade | 5 s, and it is refused as unavailable until the summaries are whole, unless the log is stopped or full |

Entry 301 had refused to hold trims back, since trimming by size must not fall behind. It still cannot: the root trims by itself in the
step that closes a segment, but at nine eighths of the limit, and by time 30 s late. Starting at seven eighths would keep the limit and break "never early".
A cluster that has never had a Kafka topic trims as before.

**Evidence.** `SummaryTest.retentionLeavesNoDoubt...` compares both bounds with the truth every 150 ms, by time and by size, through a kill of the leader.
Both cases failed before. The cost to speed was not measured: one query, a short read and a command for each trim.
