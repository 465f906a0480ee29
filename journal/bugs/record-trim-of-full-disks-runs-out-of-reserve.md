# A trim of full disks can run out of room for a kept topic's copy

**Fixed.** An independent record of clients under faults found it.

**To stage it.** Give three nodes 900 MiB each, default settings and no object store. Send 60% of the bytes to a topic with `retention.time=365d` and the rest to a plain one, until publishes are refused. Run `weft admin trim END`.
The first trim was withdrawn in 5 of 5 runs. In three of them the third to sixth went through, and one stayed stuck with 64, 134 and 221 MiB free. When a trim goes through, 350 MiB or more are free on each disk.

**Cause,** from reading the code. The archive may use half of the reserve, which is 128 MiB. A trim frees nothing before it has passed whole segments and extents of that size, of which several were written side by side. Evacuation and parallel jobs take the same room, and the command gives up after 10 s.

**Fix.** Without an object store, the archive copies the log's oldest part before the disks are full (`FirstRelief`). That is as much as a trim must pass to free whole extents: f+2 segments for each lane, on each broker. It begins when a broker has room for less than twice that, plus an eighth of what it holds, since its reports of a large disk are coarse.
It stops an eighth of the way into the reserve. A first version did not, and left two disks no room for commits.
The first step of a trim then needs no room, and frees what the next one needs.

| Option | Verdict |
| --- | --- |
| Let copies take more of the reserve | They would take the room of the index's samples, and the trim would lose its counts |
| Copy all, once disks are short | A large log's copy would fill them, and take half of the reserve |
| Always copy the oldest part | A slow log would have every kept topic copied every few seconds, for months |

**Test.** `TrimOfFullDisksTest.whatATrimNeedsIsCopiedWhileTheDisksStillHaveRoom`. On real processes, the first trim of the case above went through.

**Cost.** The kept messages of that part are stored twice until it is trimmed. In the case above, where it is most of the log, the disks took 12,300 to 13,500 messages in place of 17,900.
