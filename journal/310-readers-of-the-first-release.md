# 310. Telling readers of release 0.1 of a new history

**Problem.** A reader of 0.1 names no history. After its cluster was replaced, restored or recovered, it waited until the new log reached
its position and went on there. A member of a group was told that it was fenced, joined again, and got other messages at positions that
it had seen.

**What such a reader sends.** Only a value that a server chose, and that the reader repeats, can carry a history.

| It sends | Chosen by | Use |
| --- | --- | --- |
| `HELLO` | It alone. The address that it dialed is not in it | None |
| `PlanRead`, every 3 s | It draws the number. The first and a repeat are the same bytes | None |
| `FollowEntries`, `OpenPull`: a position | The log | One past the end cannot be of this history. **Built** |
| `KeepMember`, `CommitSlots`: a generation | The server | Its upper half now carries 31 bits of the history. **Built** |
| `OpenPull`: the end of a stripe | The plan's stripe size | See below |

Both checks answer `DENIED`, the one code at which that reader stops and shows the message. Pulls of whole stripes lie ahead of the log
in any history, so only a pull of the rest of a stripe is judged, which misses a reader that stands exactly on a stripe's edge.

**Why the rest cannot be done.** Take a reader with no group, at position p of a cluster of 0.1, that is paused until the new log has
passed p. It wakes, asks for a plan, and follows from p. Now take a new program that opens a reader at p in the new cluster. It asks
for the bounds, asks for a plan, and follows from p. The bounds are asked on a connection that the whole client shares, and a program may
ask for them at any time. So there are two runs in which the servers receive the same bytes, and one must be served. The old
cluster cannot have prepared the reader, since it ran 0.1.

| Option for the rest | Why not |
| --- | --- |
| Refuse all readers of 0.1 in a history that 0.1 did not begin | Complete, but no program of 0.1 could read a new cluster |
| Give each history a huge stripe size of its own, which the end of every pull then repeats | It needs the old cluster to run this release, fails for a reader with an end, and sends each reader's whole log through one cache |
| Begin a new history at a position far ahead | Positions are dense from 0 |

`HistoryTest.row21ReadersThatNameNoHistoryFailWithTheCause` stages both checks.
