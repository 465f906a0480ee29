# A trim of full disks can run out of room for a kept topic's copy

**Open.** An independent record of clients under faults found it.

**To stage it.** Give three nodes 900 MiB each, default settings and no object store. Send 60% of the bytes to a topic with `retention.time=365d` and the rest to a plain one, until publishes are refused. Run `weft admin trim END`.
The first trim was withdrawn in 5 of 5 runs. In three of them the third to sixth went through, and one stayed stuck with 64, 134 and 221 MiB free. When a trim goes through, 350 MiB or more are free on each disk.

**Cause,** from reading the code. The archive may use half of the reserve, which is 128 MiB. A trim frees nothing before it has passed whole segments and extents of that size, of which several were written side by side. Evacuation and parallel jobs take the same room, and the command gives up after 10 s.

**A way on,** not tried: copy retained topics ahead once disks get short, so that a trim needs little room.

**Test.** None. In the simulator the trim went through, with 40 MiB of room and reserves of 1 and 4 MiB.
