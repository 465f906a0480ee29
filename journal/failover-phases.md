# Where does a failover's time go?

**The aim.** Under full load a lost broker, owner or leader, or a slow disk, stalls nobody for 500 ms. A lost zone may take 600, and a rolling restart 250.

## In the simulator

A `Fleet` whose publishers keep two batches in flight: eight uneven brokers at 75% of their links, or twelve in three zones at 40%. The victims are cut off silently, and come back after 1.5 s.
The root's metrics were read every 10 ms. Times are in ms after the cut, at bbc9ba17, over four seeds, and eight for the last row.

| Lost | New leader | Shards taken over | Last verdict | Slowest ack | Slowest delivery | Slowest ack at the return |
| --- | --- | --- | --- | --- | --- | --- |
| A shard's owner | | 90 to 110 | 220 to 260 | 118 to 157 | 139 to 173 | 48 to 53 |
| The leader | 120 to 140 | | 220 to 260 | 202 to 244 | 231 to 286 | 50 to 67 |
| A broker | | | 230 to 260 | 190 to 294 | 222 to 321 | 156 to 302 |
| A disk, whose syncs take 100 ms | | | | 181 to 203 | 212 to 237 | 56 to 94 |
| A zone | | 130 to 250 | 250 to 260 | 223 to 355 | 410 to **650** | 50 to 68 |
| A zone with the leader | 120 to 220 | 230 to 320 | 230 to 420 | 343 to 554 | 372 to **741** | 58 to 157 |

So an ack waits for the detection, and then about as long again while the backlog crosses links that are nearly full. A lost relay was not timed.

## A zone with the leader

Nothing was stored for 300 ms. Each spare segment had a copy in the lost zone, and a new one needs a leader. The remaining links then carried 0.57 where 0.40 was offered, so each millisecond of that cost more than two.

| Slowest ack in ms, by seed | 1 | 2 | 3 | 4 | 8 |
| --- | --- | --- | --- | --- | --- |
| Before | 880 | 605 | 688 | 495 | |
| Writers keep a spare outside each other rack | 755 | 436 | 480 | 359 | |
| And owners in the last leader's rack are suspected after two pings, not four | 753 | 436 | 521 | 343 | 597 |
| And the new leader asks at once which standbys are warm. Not kept | 811 | 430 | 486 | 362 | 594 |
| **Or those owners' standbys need not be known as warm** | 484 | 436 | 470 | 343 | 554 |

The spares had [lost before](placement.md#a-lost-zone), when writers did not yet leave a silent rack and nothing kept copies in two. They cost a lane two more empty segments with three zones, and none with one rack or many.
The quicker suspicion did nothing by itself. A shard moves only to a standby that is known to be warm, and in that moment standbys are looking for another source of epochs.

**Readers missed 600 ms**, in five runs of twelve. In the one that we traced, a reader's index server was in the lost zone, and so was the next that it tried. Each cost it 250 ms.
A client now [tries another rack first](bugs/readers-try-each-server-of-a-lost-zone.md).

Nine simulated nodes with every role and a light load lose the leader's zone in 158 to 228 ms, and take it back in under 40. Real processes had taken 655 to 721 ms, and 230 to 520 more. So that gap is most likely the processors', and not the protocol's. That run was not repeated.

## On real processes

`bench/first-failover` pauses the leader of five new nodes at 2,000 messages/s. They shared four cores with their load, on a machine whose load average was 60 to 160, so every phase waited for a core.
The two builds ran in turn. Processor time is that of the four other nodes in the next second, beyond the usual and without their compilers.

| ms after the pause | New leader | Moves committed | Last takeover | Verdict | Longest stall | Processor time |
| --- | --- | --- | --- | --- | --- | --- |
| baa5bdc0 | 418, 109, 295 | 762, 187, 397 | 1,282, 430, 704 | 1,020, 536, 1,057 | 1,301, 666, 936 | 1,286 to 1,299 |
| bbc9ba17 | 124, 140, 149 | 190, 230, 263 | 368, 508, 480 | 632, 825, 692 | 556, 779, 641 | 1,215 to 1,519 |

Other runs of the first gave 344 to 565 ms, and of the second 993, and 997 for a kill. So the noise is larger than the difference, and **500 ms is missed here**. The election takes what it does in the simulator. The takeover and the first grants take 400 ms or more, against about 40.
`bench/rolling-restart --rate 5000 --publishers 50` had no error there, and **a stall of 1,306 ms**. Neither aim can be judged without a core for each node.

A profile of the 600 ms after a pause, less that of a calm spell, had about 850 ms of work in the four nodes. It had few samples, so the shares are rough.

| Work | Share |
| --- | --- |
| Code that runs, much of it for the first time. No method stood out | 48% |
| The compilers | 39% |
| Loading classes, linking lambdas and resolving calls | 13% |

**A cold leader was replaced by another.** Its first turns load about 750 classes, of which 470 are lambdas. In one run its followers elected another 300 ms later, and the stall was 1,114 ms. Followers now allow a new leader the whole
`root.election.timeout`, and not half, while it is younger than that. `StarvedVotersTest.aNewLeaderThatIsSlowToBeginKeepsTheLead` shows it. A leader that freezes just then is replaced 125 ms later.

**An archive of all classes and lambdas** [needs no training run](alternatives/archive-of-all-lambdas.patch): the list can be made from the jars, which removes [the earlier objection](cold-code.md#91-a-new-leaders-cold-code).

| JDK 17 | None | The archive | With the classes of a start added |
| --- | --- | --- | --- |
| A lone node's start, s | 1.67 to 2.09 | 1.37 to 1.44 | 1.16 to 1.21 |
| Its processor time, s | 4.1 to 5.0 | 3.4 to 3.7 | 2.9 to 3.0 |
| A paused leader's stall, ms | 413, 565 | 578, 606, 849 | |
| Making the archive, s | | 12 | 17 |

It saves a quarter of a start, and no stall that we could see, as the profile suggests. Each build and each JDK would pay those 12 s, so it is left out.

**A restarted voter's seat** took 3.7 to 5.7 s, of which 2.8 to 4.7 passed before it ran the log: two JVMs had to start on busy cores. The rest is at most 1.3 s, with the command's polling.

## Issues of 0.5 that belong here

| Issue | Where it stands |
| --- | --- |
| A cluster with a fraction of the processors that it needs | [It no longer moves roles](bugs/starved-cluster-replaces-its-leader.md), which was most of the stall. Publishes still time out if the work does not fit, so the issue stays |
| [Roles move on thin links that ordering fills](bugs/order-even-overload-moves-roles.md) | Open. Nodes there run on time, so the new patience does not apply. Every sender would have to bound its queue |
| [Retention lags through constant restarts](bugs/retention-lags-through-constant-restarts.md), and [old conditions wait after a takeover](bugs/publishing/old-conditions-stall-after-takeover.md) | Open. Both need a standby that follows counts and keys, which was not built |
| [Short Kafka jobs use up the names](bugs/kafka-short-lived-producers-use-up-names.md) | Open. It needs idle pairs on disk, which was not built |

## The leader's turn in a rolling upgrade

On [separate machines](kestrel-with-readers.md#sixth-question) it stalled three times: 240 ms as its four shards moved, 450 as the lead did, and 190 as the shards gathered again.
`RollingRestartUnderLoadTest` takes the same steps within one release, and no ack waits over 40 ms. So no timer is to blame there. On the machines the election alone took 93 ms, and in another run a new leader took 121 ms to its first command.
We take the rest for [code that has never run](cold-code.md), on nodes that have just been restarted. That was not traced, and **250 ms is still missed**.
