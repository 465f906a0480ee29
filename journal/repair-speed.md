# How does repair come near the links' limit?

**The problem.** On seven machines a lost broker's 4.7 GB took 49 s with no load, where the links needed 3 to 6. With round trips of 30 ms, any publisher slowed repair to 3.7 MB/s
([the bug](bugs/restart-repair-crawls-beside-any-publisher.md)). A broker had one fetch under way, and waited for its sync before the next. It had one order, from one holder. So it mostly waited, and the links were a quarter to a third used.

## The design

- **`RequestWindow`** allows the measured rate times two round trips and 20 ms. The round trip is the least mean of a round, so it includes what busy cores add. It is taken afresh when the window has shrunk to one request.
- **`SegmentStreams`** runs one window through all ordered segments. The old fetch learned from each answer where the next record began, which rules out a second request. So pieces are cut anywhere, asked of the holder with the shortest queue,
  joined and checked. A piece that is missing or wrong is replaced by the old checked fetch, which finds the replica at fault. That needs no new request, so brokers of 0.6 can be sources.
- **`Repairer`** runs all orders at once. What comes during one sync is written and synced together. Fetched bytes are charged to the memory for reads from the disk, and use no more than half of it.
- **The leader** gives a broker two segments and a window of orders beyond them, up to 128. Each goes to the shortest of a group's eight queues, and the group whose holders have the least to send goes first.
  A group's brokers are searched for once, so a turn costs eight looks and not one for each broker.
- **Sources pace repair too,** since only they see that their own links are full.
- **`repair.rate` is unlimited by default.** Its 200 MiB/s were a sixth of a link of 10 Gbit/s.

## Where the time goes

`bench/repair`, with seven nodes on four cores and f = 2. The limit is the most that any set of nodes must send or take, at the links' nominal rate less other traffic. The machine was busy, and **each row is one run.**

| Links, round trip, load | Release | MB | Limit s | Half s | 90% s | Last s | Times the limit | Ack p99 ms, before the repair and during it |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 200 Mbit/s, 30 ms, none | 0.6 | 608 | 4.1 | 6.8 | 11.0 | 12.4 | 3.1 | |
| | 0.7 | 751 | 5.0 | 4.4 | 7.2 | 8.3 | 1.7 | |
| 60 Mbit/s, 30 ms, 20 messages/s | 0.6 | 149 | 3.3 | 14.3 | 16.1 | 17.3 | 5.2 | 162, 185 |
| | 0.7 | 149 | 3.4 | 3.3 | 5.2 | 6.1 | 1.8 | 171, 389 |
| 60 Mbit/s, 0 ms, 60% of the peak | 0.6 | 106 | 5.8 | 17.5 | 19.7 | 23.2 | 4.0 | 8,022, 3,213: it was overloaded before |
| | 0.7 | 148 | 12.2 | 13.0 | 22.6 | 24.2 | 2.0 | 229, 795 |
| | 0.7, stopped unfinished | 167 | 12.3 | 16.5 | 24.2 | 26.6 | 2.2 | 291, 1,159 |

The first row of 0.7 is from before sources paced repair, which they do not without publishers. The others include the rule that only a saturated writer holds work at its floor.
5,842 segments of 50 KB took about 5 s with no load, by the brokers' own times, and full cores. The links needed 2.

A copy of 3 MB at 30 ms spent, on one broker: 1 to 50 ms until its file was made, 250 to 450 until its first byte, 400 to 1,260 on its bytes, under 15 on the last sync and the rename, and 100 to 260 on its report.
The waits are round trips to the root through full links. The queue of orders hides them, except at the start and the end.

In the simulator (`RepairSpeedTest`), 61 MB from two holders on links of 25 MB/s:

| Segments, round trip | Limit s | Before s | After s |
| --- | --- | --- | --- |
| 4 MiB, 0 and 30 ms | 1.2 | 2.7 and 8.8 | 1.4 and 1.8 |
| 64 KiB, 0 and 30 ms | 1.2 | 7.7 and 22.2 | 1.4 and 1.8 |
| One, 0 and 30 ms | 2.4 | 2.7 and 8.2 | 2.6 and 3.9 |
| 2 MiB, with a holder and a target eight times slower | 2.2 | 5.1 | 3.6 |

## What each change gained, and wrong guesses

- **A queue of at least 16 MiB for each broker** bound the last segments to a slow one: 6.1 s in the last row above. With 4 MiB it took 2.9.
- **A window of orders alone** left two orders of 3 MB at a broker, whose link then idled during the round trips. Two segments beyond the window cost the last row 0.7 s. Their gain was not measured by itself.
- **Spreading over sources** gave 1.64 times the limit before, 1.76 with the window's part, and 1.65 with the leader's too. The cores were full in those runs, so they show nothing. The least busy source's link rose from 32% to 41%.
- **Pacing at targets alone** raised the simulated ack p99 1.7 times (`BackgroundWorkTest`). With sources pacing it is 1.4, and repair takes 1.4 s for 1.2.
- **The window was not the only cause.** With it, repair beside 20 messages/s still took 19 times the limit, at exactly the budget's floor. A writer counts as pressed for 30 s after any queue on its links, and the budget took that for lateness. Without that rule it was 2.4.
- **A least window of four requests** took its own queue for the round trip on a link of 2 MB/s, and doubled. So the least is one.

## What stands in the way

- **Acknowledgements beside repair on thin links.** At 60% of the peak the p99 rose 3.5 times, where the aim is 1.5. The six links that are left were 75 to 91% full, and one request of 64 KiB holds such a link for 9 ms. It was not traced whether the budget or that size is at fault ([the bug](bugs/repair-delays-acks-on-thin-links.md)).
- With no load the links are about 60% used over the whole repair. About a tenth of the time is the start and a seventh the last 10%. The rest was not separated from the cost of cold JVMs on four cores.
- An order times out if its broker copies less than 1 MB/s. The broker goes on with it, so the segment may be copied twice.
- **Not measured:** 5 GB, fast links, repeats, tiny segments beside a load, and the audit's heavy scenarios. On four cores `f1-tls-heavy` failed before its first fault on a node, because the leader answered no status for 90 s. Release 0.6 passed that step there.
