# The commit of a long transaction had recent messages trimmed

**How it showed.** Seed 0 of the product simulation trimmed under `retention.bytes=400KiB` when the log held about 140 KB. The checker was right.

**Cause.** A commit raises the mark of each segment in which the transaction has a batch, and `retention.bytes` counted the whole of each as of that mark. Seven messages brought back four segments, 259 KB, whose other messages had been trimmed.
Nothing frees those but a trim past the commit. So a transaction that stayed open while one limit's worth was published emptied the log, with its own messages.

**Fix.** Such a segment is aged by the log's last position when it closed. A trim past that leaves it uncounted, as a recovery's segments are, and a trim past its mark deletes it. A standby gets that position with the segment.

| Option | Why not |
| --- | --- |
| Count only the committed bytes at the commit's position | Exact, but every shard would have to send the bytes for each segment. Not built |
| Never count a segment that closed while pinned | Under a steady load of short transactions that is nearly every segment. Not built |
| Give transactions segments of their own | Small ones would double the open segments and the syncs, and a long one would still hold the bytes of short ones. Not built |

**Cost.** A broker may be over its limit by what was written while a transaction was open, as it already was until the commit. If its disk runs short, those copies are counted after all. The root keeps one more entry for each such segment.

**Tests.** `PinnedSegmentsTest.oldBytesBesideALongTransactionDoNotCountAsNew`, and its like in `SwitchAndPromotionTest`.
