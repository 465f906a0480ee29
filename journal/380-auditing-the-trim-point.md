# 380. Auditing what happens at the trim point

**A false alarm.** An upgrade under `retention.time` reported `group-skip` 301 times. The group was first opened after the upgrade, when
the log's start was between 5,884 and 8,367. It got 8,367 first and missed nothing from there on. The rule had taken every group to
begin at the start of the recording. It now takes the lower of the group's first message and the start that was told just after its
first open. Treating such a group as one that has met a trim would have been simpler, but would have ended its checks for repeats.

**A blind spot.** The audit's Kafka consumers kept up or fell far behind, and none had a reset policy. So no offset lay just below the
trim point, where the summaries are least sure. Two consumers now resume there again and again, one of them with `latest`. The last
try works for 35 s between two polls. At 7705fb35, which answered a doubt with "out of range" and steered the reset for 30 s:

| Run | Out of range with no loss | Kept records that the slow consumer skipped |
| --- | --- | --- |
| Three brokers, `retention.bytes=4MiB`, three kills | 24 near the trim point, and 11 for running consumers of a quiet topic | 830 to 1,171 in each of three partitions |
| `f1-tls-trim` from release 0.1, with one `admin trim` soon after the upgrade | 106 | 30,674 to 43,265 in each of four |

Since 035ee082 a doubt is never out of range, and the first run passes.

**Cost.** A scenario needs about 8 cores. On 4, `f2-tls-bytes` never got to its first fault, and the root changed its leader 158 times in under 7 minutes.
