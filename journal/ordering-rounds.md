# How does ordering stay cheap with 48 brokers and single messages?

Simulated figures are from `weft-testing/links`, one run each. A packet is all that a connection sends in one turn.

## The leader's packets

**Problem.** On separate machines a packet costs about 65 µs of CPU. With eight brokers the leader's machine was 50 to 68% busy while it sent under 10 MB/s. Shards were
gathered on it up to 64 nodes, each broker sent a frame for each chunk that it had stored, and a spread shard proposed a slice in each turn.

| Option | Result |
| --- | --- |
| One frame in flight on each link to a shard | Not built. It waits half of an order's time, which is 5 ms and more there |
| A broker times its frame to arrive just before the next epoch | Not built. It needs a steady phase, and loaded round trips vary from 2 to 26 ms |
| **One `Pacer` whose period follows the number of peers, for descriptors, slices and epochs** | Built. All that follows an epoch inherits its pace, so the index tree's own rest is gone |
| **Spread the shards beyond 20 nodes** | Built |
| **A hold's news waits for the next grant, and is dropped if the hold has ended** | Built |
| Start fewer rounds of the slow-node detector after false alarms | We guessed that these made the leader's 1,300 `PEER` packets a second. It gave 1,204, where another run without it gave 1,196. Not kept |
| **Changes of the view that only open segments wait for company** | Built. These runs open too few segments to show a gain, and it was not measured elsewhere |

The changes were not measured apart. With `--rate 60000 --size 10000 --voters-sequence --set segment.bytes=32MiB`, and then with the defaults, which are 660,000 single messages a second and sequencers of their own:

| A second | Batches, before | After | Single messages, before | After |
| --- | --- | --- | --- | --- |
| Packets that the leader sends, and gets | 7,889 and 6,750 | 4,150 and 3,971 | 5,626 sent | 3,763 |
| Its wake-ups | 8,031 | 4,988 | | |
| Packets of epochs and of readers' entries, on all nodes | 34,256 | 22,828 | 38,102 | 22,104 |
| Packets between brokers and shards | 8,145 | 9,692 | 8,498 | 5,578 |
| Ack p50 / p99 ms | 14.3 / 26.5 | 21.2 / 33.3 | 21.5 / 36.1 | 25.6 / 39.9 |

**So it costs 4 to 7 ms where packets are free,** as they are in the simulator. Those runs had 100 µs for each member.

**On 48 separate brokers that was too much.** The sequencers were 30% busy under the main job, but its mean wait for the order rose from 13 to 16 ms. The two runs had different machines.
It is now 40 µs, which is 2.3 ms there and less than a commit takes. So the leader saves the brokers' packets, and none of the epochs'.

**A mistake.** At first a link to a shard had the epochs' least period of 2 ms. On five nodes at 500,000/s, the mean wait for the order rose from 2.7 to 3.5 ms over the commits that included it.
Two seeded tests of readers' costs failed too. A link now has no least period.

## Readers fell behind at 2.5 M messages a second

**Problem.** On 48 brokers `dispatch` was acknowledged at 2.5 M/s, and delivered at 1.43 M. Sequencers took in fewer bytes than at 1.8 M.

**Cause,** by arithmetic. An index server fetched stored slices for one step at a time, which is 512 KiB. At a round trip of 25 ms that is 20 MB/s, or 1.5 M of those messages.

It now fetches ahead by up to half of its cache, divided among the places at which its followers stand. In `StoredSlicesTest`, a pass over 300,000 batches fell from 1,194 to 691 ms, connecting included.

A busy shard also sealed a slice only once the last was stored, which took 10 ms there, so a descriptor waited for two. Sealing one every 5.7 ms made that worse on those
machines, 36 ms against 29 at 1.8 M/s, because the segment's writer still held each until the last was synced. The simulator stores a slice in 3 ms, and had shown nothing. The writer now sends slices at once.

With the longer reach, and other changes to readers, that run delivered 2.27 M of 2.5 M a second. At 1.8 M the delivery p99 fell from 1,107 to 200 ms.

**Left.** Each broker that serves a reader's entries fetches all slices: 33 MB/s at that rate, on 28 brokers or more. Fewer index servers would save up to a tenth of the brokers' links.

## Pauses

The root's log survived every collection, and was copied twice. Entries now lie in arrays of 2 MiB, which the collector leaves in place (`EntryArena`). Under `dispatch` at 200,000/s,
the median young pause fell from 14 to 7 ms, and its p90 from 35 to 12. That is one run each, on a busy machine, and the builds differed by other changes too. On a quiet machine the mean pause is now 3.4 to 5.1 ms,
which is no better than the [earlier median](single-messages.md#together) of 4.3. So the gain is shown only where processors are short.

Checksums of small frames made 13% of the nodes' garbage, and copies of appended entries 8%. Both are gone.

Reading and writing two bytes of a varint at once gave 60 and 92 ns for an entry, against 62 and 77. It was not kept.

## What still holds single messages back on one machine

A 32-core machine of its own, JDK 25, on disk unless it says so. Each row is one run, with steps of 5 s after about 25 s of priming. The host kept these runs waiting for 8 to 82 processor seconds.

```sh
bench/point --retention 1GiB --workload dispatch --prime 22 --prime-rate 300000 --warmup 1 --seconds 5 --rates 250000,250000,500000,0
bench/point --nodes 12 --retention 512MiB --workload single --prime 25 --prime-rate 250000 --warmup 1 --seconds 5 --rates 200000,200000,400000,600000
```

| `dispatch`, ack p50 / p99 ms | 250,000/s, twice | 500,000/s | Peak |
| --- | --- | --- | --- |
| Defaults | 8.5/33, 6.1/16 | 8.5/111 | 727,000 |
| In memory | 5.4/20, 4.6/14 | 15/254 | 680,000 |
| Shards spread | 7.9/17, 7.9/29 | 14/95 | 662,000 |

`single` on twelve nodes had 8.1/23 and 8.2/57 at 200,000/s, on 10 cores, and 14/293 at 400,000. It carried 559,000 of 600,000.

**Both aims are missed.** At a mean of 500,000/s, `dispatch` bursts to 909,000 for a tenth of each second. That is above its peak, so each burst leaves a queue. At the peak a sync took 7 to 9 ms, and
the leader's thread was the busiest in a run on another machine. Its profile is flat: sleeping and sending are 30%, and nothing else is over 5%.

## A paused leader

In the simulator, eight brokers at 63% wait under 250 ms for a paused leader that has all shards. Separate machines took 770. Their logs show the election after about 190 ms, the shards' move 82 ms later, and the
last takeover 194 ms after that. A new leader loads 79 classes and links 261 lambdas in its first second, so we take this for [cold code](cold-code.md). It was not fixed. Beyond 20 nodes the leader no longer has all shards.
