# Repair beside appends, on a disk with slow syncs

Repair halved its step whenever one took over 20 ms. A step ends in a sync, so where a sync alone takes that long the step
stayed at 64 KiB, and a shorter one relieved nobody. With syncs of 30 ms and a light load, a simulated broker repaired
0.8 MB/s, which is two weeks for a terabyte.

| A step shrinks when it takes longer than | Repaired, MB/s (`KeepingTest`, simulated) |
| --- | --- |
| 20 ms | 0.8 |
| The shortest step and 20 ms | 1.1: the syncs' own spread still halves it |
| Twice the shortest step and 20 ms | 2.5 |

The rests are unchanged, so repair still takes about a quarter of the time. It stays far below `repair.rate` on such a disk.
Several steps in flight would raise it, and were not tried.
