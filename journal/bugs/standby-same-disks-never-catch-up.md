# A standby with the primary's disks never caught up after the log had turned over

**Fixed, unless a topic outlives the log.** Found by an independent test of release 0.6, with real processes.

**How it showed.** With disks that were 60% full, it stayed at position 180 of 360 for good, and advised a trim that it refuses.

**Cause.** Only the load of a cut dropped what the primary had trimmed, so both logs had to fit. Segments of cuts that never loaded stayed too.

**Fix.** `RoomMaker` drops those strays as soon as a later cut lacks them, and a promotion drops the rest. When a broker is full, it also drops the oldest segments that the primary has trimmed, as many bytes as are left to copy. The log's start stays until the cut loads, and a promotion before that forces a trim, which its plan names.
It keeps whatever a topic that outlives the log may need, and says so. [The journal](../standby-in-0.7.md) says why.

**Test.** `StandbyRoomTest`.

**Cost.** Format 7. Readers of the dropped messages wait until the cut has loaded. With a retained topic, a standby still needs room for both logs.
