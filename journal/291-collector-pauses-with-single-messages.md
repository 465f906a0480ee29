# 291. The collector's pauses under single messages

**Problem.** With 300,000 single messages a second, the nodes together paused for 1% to 6% of the time, and for up to 110 ms at once. The main job's pauses are 3 to 9 ms, and 0.3% of the time.

An allocation profile at 200,000/s gave 73 MB/s on six nodes. What survives is the root's log: each voter keeps its entries as arrays until a snapshot (22 MB/s), and the snapshots themselves
(9 MB/s). Copying 23 MB took 1.4 ms in one pause that we looked at. We take the long ones to be those that touch new memory, which is slow on these machines, since they come while the heap grows.

Twelve nodes at 350,000/s, JDK 25, 16 s after 22, one run each:

| Nodes' options | Pauses, and their sum in ms | The longest | Ack p50 / p99 ms |
| --- | --- | --- | --- |
| As they are | 32, 631 | 48 | 11.9 / 81 |
| Regions of 2 MiB, at most 16 MiB young, promotion at once, no class unloading | 136, 556 | 11 | 11.8 / 55 |
| ZGC, every 2 s | 11, 11 | 1 | 10.8 / 178 |

**Nothing was changed.** With no pauses at all the p99 was no better, so they are not what sets it. The longest pause with the present options was between 12 and 110 ms in six runs, so the second row proves
little, and on a busy machine it had pauses of 50 ms too. A small young generation would also cost a Kafka listener, which allocates far more. Keeping the root's entries off the heap would remove the cause, and was not built.
