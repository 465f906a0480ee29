# A standby cluster

## The problem

A company that runs on one log must be able to lose its site. A restore loses all that came since the backup, and gives those positions out again.

| | A stretched cluster | A standby |
| --- | --- | --- |
| Ack p50, sites 30 to 70 ms apart | 120 to 240 ms measured, 60 at best computed | Unchanged |
| A lost site costs | 1.2 to 1.5 s, measured | An operator's command, and the last cut's messages |
| Bytes between sites for each published | 2.7 to 3.1, measured | About 1 |
| Needs | Three sites, three copies | Two sites, four or six copies |

Stretching cannot meet a p99 of 100 ms, so the standby was built. Republishing would change positions. Replaying the primary's entries would give every node two views.
So it is a backup that never ends: [segments under the same ids, and then a cut of the root](../docs/internals/standby.md).

## Choices

**No hold.** The first design had the primary keep segments for the standby with a `SegmentHold`, as for a backup, and give that up on a short disk.
But a cut is a whole state, so the standby never needs a segment that a later cut lacks. Without a hold a long copy can fail at its oldest segments, and then goes on with a later cut.
It copies the newest first, so each round is shorter than the last while the link is faster than the publishers. An absent standby then cannot fill a disk, and there is no fresh start to keep a ceiling through.

**Growing copies stay unclosed.** The design said to add growth to closed segments. But a broker seals a closed copy at the length that the catalog last told it, and an answer that was on its way would cut a copy that had grown since.
Appending to the copy's file was rejected too: a power cut can garble the last block, on all f+1 brokers at once. So bytes go through the store's log, and a broker that has restarted makes the copy again through `Repairer`.
That fetches up to one segment a second time for each that was open.

**The standby has the primary's history.** Clients bind to a history, and could not go on after a switch otherwise. Nodes stop when their log's history is replaced, so a new standby lets no node join until it has asked the primary for that. Its folders keep an origin of their own.

**Settings are each cluster's own.** The design copied them. They name nodes, and hold timeouts that suit one site.

**A change of role begins a new leader term.** Twenty parts start work in `lead`. Ending the term stops all of it, and no part needs to know about roles.

## Lag and cost

In the simulator: three nodes at each site, f = 1, 80 ms between the sites, 16 KiB messages from 12 publishers for 8 s. Links of 12 and 40 MiB/s give the primary peaks of 13.7 and 60 MB/s.
The load is [a patch](alternatives/standby-load.patch). The lag is the worst that status showed.

| Link, load | Replicas by hash | By load | And fetching ahead | Ack p99 without, and with the last |
| --- | --- | --- | --- | --- |
| 12, 8.2 MB/s (60%) | 1.7 s | 1.6 s | 0.6 s | 41.1, 41.3 ms |
| 12, 10.4 MB/s (76%) | 3.4 s | 1.1 s | 0.8 s | 55.0, 57.2 ms |
| 40, 27 MB/s (45%) | 2.4 s | 1.2 s | 0.6 s | 13.5, 14.6 ms |
| 40, 35 MB/s (58%) | 3.6 s | 2.8 s | 1.1 and 1.5 s, in two seeds | 21.7, 25.6 and 19.5, 21.2 ms |

A cut's bytes first cross and then spread, and the next cut waits for both. So one broker with two busy segments, or one busy segment alone, made each round longer than the last.
Fetching ahead overlaps the two stages. Several fetches of one segment at once would do that too, but only a cut knows where records begin.

The aim was a p99 that rises by under a tenth. One of five runs misses it. There the links are the limit, and a primary's broker sends every byte twice instead of once.
Only pacing the fetches could lower that, at the cost of lag.

## Real processes

`bench/standby --link 100 --seconds 12 --repeats 2 --jvm=-Xmx1g`: three nodes at each site, f = 1, links of 100 Mbit/s, and a tap device that holds packets for 80 ms a round trip.
All six nodes, the load and the wire shared four cores with other work, which kept them fully busy. The peak was 13,760 messages of 1 KiB a second, and 8,256 were offered. The runs did not alternate.

| Aim | Measured | |
| --- | --- | --- |
| Within 2 s | 11.9 s behind at worst in a new standby's first run, and 6.2 s in its second | **Missed** |
| Ack p99 rises by under a tenth | 176 and 101 ms alone, 165 and 114 ms with the standby | Lost in the noise |
| Each byte crosses once | 1.03 with headers, in the second run. In the first it was 0.73, since the standby fell behind | Met |
| It catches up after a minute's cut | After 97 s, of which the load ran for 60. The primary's longest stall was 260 ms | Slow |
| A switch stalls publishers for under 5 s | Nothing was lost of 255,936. The longest stall was 155 ms, too short for a switch, which probably waited for the load to end. The script now says when that happens | Not shown |
| Publishes within 30 s of a promotion | 4.3 s, with the start of two commands | Met |
| Failing back copies little | 1 MB for a log of 566 MB | Met |

Each link's bytes, second by second, then showed four causes.

- A standby that was killed whole [loaded no cut](bugs/standby-restart-never-catches-up.md) in the two minutes that it was watched. That is fixed. The first suspect, a round trip for each of repair's steps, was not the main cause.
- With only that fix it loaded cuts and stayed 23 to 60 s behind, since [its backlog crossed up to twice](bugs/standby-backlog-crosses-twice.md). That is fixed too.
- The workload has a reader, which the simulated one lacks. So the primary sends each byte twice, which sets its peak, and three times with a standby. 60% of the peak is then 90% of its links, and a minute's cut takes three to make up at best.
- The long link idles while a round's bytes spread in the standby. That was [redesigned](standby-catching-up.md).

The wire was not the limit: it carried 8 MB/s, with all of the primary's links full. After both fixes, with `--link 40 --seconds 12 --repeats 1 --cut 20` and `--jvm='-Xmx1g -XX:TieredStopAtLevel=1'`,
one run each, on four cores that builds, tests and in part the other run kept fully busy:

| | `--share 0.6` | `--share 0.4` |
| --- | --- | --- |
| Offered, of the peak, in messages a second | 3,790 of 6,317 | 2,247 of 5,617 |
| Behind, median and worst | 4.6 and 7.4 s | 0.9 and 3.3 s |
| Ack p99, alone and with the standby (noise) | 753 and 199 ms | 549 and 222 ms |
| Bytes crossed for each published, with headers | 1.00 | 1.18 |
| A switch | Waited for the load to end | Stalled publishers for 3.6 s, and lost nothing |
| Killed for 5 s: caught up, from the JVMs' start | Not in 180 s | 92 s |
| Cut off for 20 s: caught up | Not in 180 s | 57 s |
| A publish after a promotion | 20.5 s | 10.4 s |
| Failing back, from the JVMs' start | 26 s | 19 s |

So the aim of 2 s at 60% is missed where links set the peak. The first run's failback of 54 s was not explained.

### On idle cores

`bench/standby --link 100 --seconds 10 --repeats 2 --cut 20` at 2c769f7bc, with JDK 25. One run of each share, side by side, each with its own network and 16 cores of an otherwise idle machine. They shared its disk, and were ended after 300 s.
The steps alone came before those with the standby. The links and the JVM's options also differ from the last table's.

| | `--share 0.6` | `--share 0.4` | The aim, at 0.6 |
| --- | --- | --- | --- |
| Offered, of the peak | 9,093 of 15,155 | 5,949 of 14,872 | |
| Behind, median | 1.2, 1.5 s | 0.6, 0.5 s | |
| At worst | 2.4, 1.9 s | 1.5, 1.0 s | 2 s. **Missed** in one step |
| Ack p50 / p99 alone, ms | 3.2/25, 5.6/103 | 4.1/15, 2.3/9.4 | |
| With the standby | 13/57, 10/70 | 3.2/35, 3.8/44 | A tenth more. Lost in the noise, and **missed** at 0.4 |
| Bytes crossed for each published, both ways and with headers | 1.13, 1.07 | 1.17, 1.14 | Once. Nearly |
| A switch stalled publishers for | 2.4 s, and lost none of 281,872 | 1.4 s, and lost none of 184,416 | 5 s. Met |
| A publish after a promotion | 3.7 s | 3.7 s | 30 s. Met |
| Failing back, from the JVMs' start | 4.9 s, under 1 MB of 587 | 4.6 s, 1 MB of 384 | Little. Met |
| Killed for 5 s: caught up | Not when the run was ended, roughly 100 s later | 19.6 s, with 1.38 bytes for each | |
| Cut off for 20 s: caught up | Not reached | 45 s, with 1.32 bytes for each | After a minute's cut. **Not shown** |

So most of the lag, and the switch that waited, went with the crowded cores. Slow catching up on full links did not. And the standby triples the primary's p99 at 40%, which the simulator does not show. That was not traced.

## What failed

- A segment's mark can rise without a new byte, when a held batch is released. The first version sent marks only with bytes. The comparison after each cut found that in four of four seeds, within 40 simulated seconds. After a promotion, a trim would have dropped such a segment too early.
- Clients first learned of a switch from `Describe`. Until they asked, the old primary told them its own end of the log, which the new primary had passed: the checker found 217 to 328 such answers in each of three runs.
  Now a node ends its clients' connections when it stops ordering, names the primary in each `WELCOME`, and the last cut waits until every node knows.
- A deleted topic's record names a version of the view, and holds back brokers that have not seen it. The standby's versions are unrelated, so after a switch the name could not be used again for as long as they were lower. A takeover now stamps the deletions anew.
- Relays gather the whole log in blocks of 2^20 positions, so a promotion's hole was a million blocks. The view now names the holes, and each is part of one block.
- A standby with a tighter retention of its own took over, trimmed the whole log, and its partner copied the trim. Copying `retention.bytes` would not do, since it is for each broker. So the cut says what the primary keeps, and a standby that would keep less refuses to take over.
- A slice that was larger than a small window waited for ever. A cut now names the end that the ceiling holds back, and the standby stores a ceiling that high.
- A promotion left out replicas that had restarted, until they offered their copies. Meanwhile status advised a recovery. Now they stay listed, and a broker that starts reports the unclosed copies that it lacks.

## Left out

Object stores, which are refused with a message. [Failing back](failing-back.md) came later. A revocation cannot be made on the standby alone.
