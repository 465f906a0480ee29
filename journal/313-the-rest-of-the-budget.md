# 313. What was still outside the memory budget

Six things could outgrow a node of 1 GiB. They were found by reading, and none had stopped a node in a run.

| What | Was | Now | Considered |
| --- | --- | --- | --- |
| The root's log | 80 MiB | Its share lowers `root.snapshot.entries` | A bound on bytes alone was built first. The library keeps a tenth of a period behind each snapshot, so the period has to shrink too |
| Epochs that wait for the archive | 128 MiB | The leader refuses slices before they enter the log | The old bound is applied by every voter and when old logs are replayed, so it cannot depend on a node. It stays. On full disks the new one is lifted, since a trim needs the slices that close segments |
| The catalog | No bound | The leader registers no segment for batches | Refusing slices would also stop groups |
| Outcomes of temporary names' earlier identities | 65,536 in each bucket | The owner records that a bucket forgets some | Replay must give the same state, so it cannot look at the node's memory. Refusing opens would stop Kafka's producers for a day |
| A relay's pull from another | A batch beyond its credit, for each of 64 fills | Counted on arrival, and dropped if nobody waits for it and the share is spent | Its size is not known beforehand |
| A disk thread's buffer | 4 MiB for each of up to 18 | 256 KiB once the share is nearly taken | Fewer threads would make segments wait for each other's syncs |

The test of those outcomes found a further fault. Once the share for outcomes was spent, a publisher with four unconfirmed ones was told to
retry. One that has eight kept, as a Kafka producer's does, confirms none before its ninth, and waited for good. A name may now always have 17.

The shared part of the heap went from 60 to 70%, since these came out of the rest. Other shares of the heap still shrank by up to a quarter.

**Results.** `weft-testing/limits`, ten minutes each, on 16 cores that other work shared at a load average of 30 to 70, so the waits say little.
No node stopped, and each run acknowledged 1,206,000 messages with no violation.

| Commit | TLS | Most resident | Last quarter to the one before: live heap, resident | Ack p99 |
| --- | --- | --- | --- | --- |
| 1f2f79e7, before | yes | 940 MiB | 1.01, 1.06 | 0.8 s |
| 06f49e35 | no | 895 MiB | 1.01, 1.05 | 0.5 s |
| 95068a81 | yes | 936 MiB | 1.01, 1.06 | 13.5 s, with dozens of changes of leader |
| 95068a81 | no | 876 MiB | 1.04, 1.01 | 1.4 s |

Most of the rise in resident memory is the node that is restarted at 3.5 minutes, which is still warming up. In the first run with TLS, one of
the others stayed between 764 and 796 MiB from the third minute on, and the other between 839 and 876 from the sixth.

Three nodes of 1 GiB with `retention.time=30s`, 500 messages a second and kcat consumers that came and went kept 26 to 30 MiB of live heap for
half an hour, and at most 34 of Netty's thread caches.
