# What is trimmed of a broker's excess

## The problem

A broker over its `retention.bytes` was spared wholly or not at all, and three guesses decided which. An excess that had not fallen for a minute would never move. One below a quarter of the limit came from a load. Room for less than all of it was no room.
Each wrong guess trimmed the log until that broker was within its limit: [beside a drain](bugs/admin-drain-beside-lowered-limit-trims-log.md), [in a restart](bugs/admin-slightly-lowered-limit-trims-in-restart.md) and [with nearly enough room](bugs/admin-nearly-enough-room-trims-log.md).

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Excuse the minute in a drain too | A slow copy or a failing target would be the next case |
| Move all that fits, and then trim | By then the broker holds a thin sample of all ages, so freeing a third of that trims a third of the log |
| Never trim while anyone has room | At the peak nothing moves, so a quick broker would fill its disk |
| Give each broker a number of bytes that it may keep beyond its limit | Chosen |

`ExcessWatch` takes the least of three amounts: the room of the brokers that may take its copies, a ceiling on what a load adds, and half of its free disk space. It reads no clock.
It and the `Rebalancer` share one meaning of room, `Room.offeredBytes`, so what is spared does get moved. [The manual](../docs/internals/disk-space.md#even-disks) has the rules.

At first the moves took the oldest copies too, before the trim had begun, and a real run still lost 18% of the log. Now copies that are due stay where they are, and that run loses one segment, or 3%.

Where limits are equal, what a load adds does not wait for a broker that is away. `RepairRoomTest` asks that such a log shrinks to the limits of those that are left.

## Cost

A broker stays over a lowered limit for as long as the moves take, which at the lowest `repair.rate` is hours. Beside a dead broker with a higher limit it can grow into half of its free space, until that one is removed.
A new leader starts afresh, so each election lets a load that outruns the moves double the excess once more. Its share of the disk [falls back](bugs/elections-let-quick-broker-fill-its-disk.md) as the log turns over.

## The rule, as of 0.6

A broker's *excess* is what it holds beyond its limit. As far as other brokers have room for it, and the racks allow, it waits for the moves, however long those take. The last sixteenth of a limit is no room.
A broker that is away counts too, if its limit is higher, or the excess was there when the limit was set or the leader began. One with a failed disk has the room that its limit gives it.

A load can add to an excess faster than it moves. What takes it beyond twice its first size plus a quarter of the limit is trimmed, and as much again, so a lasting load brings the broker back to its limit.
Growth does not count while repair, a drain or the absence of a broker with a higher limit holds up the moves. It never gets more than half of the free disk space.

A repaired copy that would bring the next trim nearer is left uncounted, as is every copy of what a recovery has put back. Such copies are counted after all, a few at a time, only if publishers then run short of real disk space. Freeing blocks can hold up a disk, so free extents are given back at 64 MiB a second, or 8 beside a light load.
