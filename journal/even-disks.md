# How does the log come to use all its disks?

## The problem

Three real nodes with f = 1 and room for 334 MiB each refused publishes while one held 118. Under `retention.bytes` the same happened quietly:
a light load stays on one copy set for a minute, so the log was as long as one broker's limit, however many brokers there were.

## Options, in the order tried

Real processes on a busy machine: three brokers with f = 1 and `retention.bytes=200MiB`, 24 MB/s, and then three more. They can hold 300 and 600 MiB.
Cells are what the log held, every 4 s once it had had time to grow. The simulated cells are `RebalancingTest`'s lowest, as a share of all limits, until it failed. One run each.

| Design | Three brokers | Six | Simulated |
| --- | --- | --- | --- |
| Move the newest closed copies to the broker with the most room | 260 to 300 | 273 to 594 | 82% |
| And writers leave out brokers with less room than the mean | 283 to 308 | 452 to 594 | 73% |
| They leave out those that are ahead of their share, and moves pick at random | 277 to 318 | 503 to 606 | 85% |
| **And a small excess of one broker waits, while the log is trimmed by the total** | 292 to 307 | 575 to 611 | 94% |

With the later changes below, the last row gave 289 to 311 and 580 to 607. Five brokers with f = 2 held 295 to 336, and ten 631 to 658.

We wanted moves alone, as one mechanism. They cannot chase a load that goes to one copy set: two thirds of all bytes would be written twice,
and on a noisy machine the background budget does not allow that. On the small disks they left the third at 165 MiB. With steering the three held 315, 334 and 325.
Steering alone would not do either. It cannot use one new broker beside three full ones, and must stay out of the peak.

**Filling new disks first was wrong**, though we had planned it. Such a broker holds only new data. When it reaches its limit, the log must be trimmed
up to its oldest segment, which takes much from all the others, and the pattern comes back with each turnover. Each broker should hold its share of every age.
Disks that trim nothing have no such trouble, so their shares do follow their room.

**Steering made an even load swing** in `KeepingTest`, whose log turns over in 1.2 s: disks held 422 to 863 KiB for a limit of 512. The leader sees a segment only when it has closed.
So it now ignores differences below half a second of a broker's load.

**Moves raced a broker that had returned.** Its own copies were still unlisted, so it looked empty. They now wait for 5 s after the members or such copies last changed.

**It cost a tenth of the peak on thin links.** `OverloadTest` carried 0.89 of its peak, 0.91 with moves alone, and 1.00 with neither. Such links are full far below 64 MiB/s,
and under credit a full link's delay stays level, so the background budget saw no harm. Brokers now report that they spread or are saturated.

## What it costs

- A broker can be over its limit by a sixteenth for up to 4 s.
- A writer that is left out itself sends f+1 copies, not f.
- Steering and moves make more copy sets. Moves prefer those that exist, and make none beyond 32,768.
- Brokers take turns at a load, so they keep more free extents. The six folders took 325 to 390 MiB each in the third run. Free extents are deleted when a disk is short.
- Under a lasting peak nothing is steered, and only disks that fill up give up copies, at a thirty-second of the load.

## An independent test

At 41ef3f09 and just after, three real brokers were doubled under load, with twelve kills, pauses, wipes and cold starts in each of two runs. The log grew from 151 and 143 MiB to between 281 and 300.
Six reads of the whole log between the faults were exact. The first run's last comparison failed, probably because a trim moved the start under it, and the second's was not finished.
