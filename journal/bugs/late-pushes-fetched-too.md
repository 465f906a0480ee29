# A reader on a starved link kept pushes that it also fetched

**Fixed** in part. `StarvedClientTest` found it, when unrelated changes shifted its timing: the backlog drained at 0.885 of the link, against a limit of 0.9, with 1.14 downloads for each byte.

**Cause.** Pushes that came later than their wait were fetched as well, which made the next ones later still. Those copies counted as waste only when they aged, and [nothing ages while the reader waits](starved-reader-downloads-twice.md). So the pushes went on.

**Fix.** `PushedRecords` counts bytes that came both ways at once. The pushes stop when those exceed an eighth of the bytes lately used, plus 256 KiB.

**What failed.** Also counting the wait from a segment's last push: 11 of 24 seeds failed.

**Test.** `StarvedClientTest`, unchanged. Seed 1 drains at 0.98, with 1.03 downloads. With `-Dweft.seeds=24` all drain at 0.94 or more, but seeds 11, 12, 15, 18, 21 and 23 still download 1.05 to 1.08 times, over the limit of 1.05. [A later fix](queued-pushes-fetched-too.md) deals with that. No answer is wrong.

**Cost.** A reader whose pushes are often too late fetches instead, until it keeps up again.
