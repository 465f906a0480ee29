# Which ways to read are worth keeping?

**The problem.** There were six: direct fetches, pushes, a client's shared tail, subscriptions, stripes, and the Kafka listener's scans. With all
of them, 300 groups in 300 clients still missed 20 ms at any rate. The aims were 400,000 single messages a second by topic, and 200,000 by key.

All runs are `bench/groups` with five brokers, 1 KiB messages and 64 topics, on 32 idle cores with JDK 25, unless they say otherwise. Every delivery was checked.
**Each cell is one window of 3 s**, so only large differences count.

## What each way costs

At e98e709a, with single messages. Bytes and packets are the whole loopback's, of which publishing and copies are about one byte for each delivered byte.

| Way | Rate | Delivery p50 / p99 ms | Server and client cores | CPU s for a delivered GB | Bytes for a delivered byte | Packets/s |
| --- | --- | --- | --- | --- | --- | --- |
| Fetches: `--set push.readers=0`, `--use-relays false` | 30,000 | 26 / 79 | 10.7 + 10.1 | 145 | 2.07 | 233,000 |
| | 100,000 | 57 / 164 | 13.2 + 10.0 | 48 | 1.97 | 235,000 |
| Pushes: `--use-relays false` | 30,000 | 10 / 24 | 8.8 + 12.7 | 149 | 2.11 | 322,000 |
| | 100,000 | 21 / 80 | 11.0 + 13.0 | 50 | 2.01 | 377,000 |
| One client's shared tail: `--reader-clients 1` | 30,000 | 5 / 12 | 3.8 + 7.5 | 79 | 1.06 | 56,000 |
| | 100,000 | 8 / 20 | 5.0 + 10.5 | 32 | 1.03 | 51,000 |
| Subscriptions at brokers, while the host took two cores | 30,000 | 13 / 44 | 8.3 + 9.6 | 124 | 2.21 | 182,000 |
| | 100,000 | 26 / 87 | 8.9 + 10.3 | 40 | 2.13 | 168,000 |
| Subscriptions at two relays | 30,000 | 13 / 50 | 7.1 + 8.5 | 108 | 2.30 | 173,000 |
| | 100,000 | 26 / 49 | 8.1 + 9.3 | 36 | 2.14 | 158,000 |
| Stripes at two relays, with subscribing patched out | 30,000 | 12 / 38 | 10.8 + 11.4 | 154 | 3.04 | 215,000 |
| | 100,000 | 38 / 129 | 15.0 + 10.1 | 53 | 3.57 | 223,000 |

The listener's scans were not measured: they serve another protocol, on top of these. Runs with batches of 64 followed on the same clusters, but had not settled after 3 s.

The cost hardly follows the rate. In a profile, sending was 59% of a feed loop, and selecting and copying 13%. Sleeping was a third of the clients' loops.
That makes about 35 µs to send a frame, and 60 to receive it and wake the application. So digests, which would save selecting, were not used.

## Stripes go

Stripes cost most, and are the one way whose requests follow the log's rate. They had four jobs.

| Job | Now |
| --- | --- |
| Spreading readers of the whole log over relays | Advice gives each the relay with fewest. The relays still pass the log down a tree, and cache it |
| Spreading a busy topic | Its readers spill to the next server in rank, which takes the topic from the brokers again |
| Limited readers that name no topic | They subscribe, and one server reads the whole log for them |
| Clients of 0.3 | They pull blocks of the same cache. Its `weft bench` read through two relays with no violation |

The client's part is [striped-readers.patch](alternatives/striped-readers.patch). Pushes stay, for a third of the wait of fetches. The shared tail is also how a
server reads for its subscribers.

**Costs.** Filtered readers that are behind share nothing. A lone replay passes through up to three relays. A reader depends on one relay's link: in `ManyRelaysTest`
readers stayed 2 s behind until one that loses ground was made to try the next relay. Subscriptions had used their node's own index, which would have woken it on
every relay, so they now ask the parent. Many relays have not been run on separate machines since.

## Subscribers take turns

A server had answered all its 60 subscribers every 3 ms. It now answers a fifth of them every 1.25 ms. In the same commit, readers stopped timing three other servers while all
are busy, and the rest for each woken reader went from 100 to 300 µs. Those were not measured apart.

| Build | Rate | Ack p50 / p99 | Delivery | Cores | Of those, feed loops |
| --- | --- | --- | --- | --- | --- |
| Before, d00a56c9 | 100,000 | 8.6 / 33 | 12 / 41 | 8.9 + 11.9 | 3.9 |
| | 200,000 | 17 / 58 | 38 / 589 | 10.2 + 11.7 | 4.1 |
| Turns within 6 ms | 100,000 | 4.4 / 12 | 9.0 / 17 | 7.3 + 8.7 | 2.5 |
| | 200,000 | 6.5 / 17 | 12 / 23 | 9.2 + 10.3 | 3.1 |
| Turns within 11 ms | 200,000 | 6.7 / 25 | 15 / 34 | 9.6 + 9.1 | 2.7 |
| | 400,000 | 174 / 3,199 | 165 / 3,207 | 12.8 + 12.5 | 3.5 |
| 6 ms, by key | 50,000 | 7.4 / 25 | 13 / 35 | 8.4 + 13.6 | 2.5 |
| | 200,000 | | Fell behind | | |
| One plain reader | 200,000 | 4.9 / 18 | 5.4 / 20 | 5.3 + 4.8 | |
| | 400,000 | 12 / 120 | 13 / 141 | 7.9 + 7.0 | |

**Both aims are missed.** By topic, even one reader misses the bound at 400,000. By key, 1,860 threads must each be woken for a message or two, and heartbeats and commits take over a core.
A group's members now share its client, where the benchmark had scattered them, so that row cannot be compared with earlier ones.
Not built: an application that reads its own socket, which would save one wake-up of two.

## Catching up

On a busy machine, with 94 groups at 30,000 a second, 30 that started 40 s late caught up in 6 s. Meanwhile the ack p99 rose from 12 to 30 ms, and the others' longest
delivery from 23 to 49, where the aim is half as much again. That was before the changes below, and has not been repeated.

In `BackgroundWorkTest.tenReplays`, this is the ack p99 over its usual, for six seeds, or eight in the last row.

| Change | Ratios |
| --- | --- |
| None | 1.15 to 1.54. An earlier commit had one of 1.83 |
| The budget grows by 2% and not 4%. I expected most from this | 1.20 to 1.59 |
| It yields at a rise of an eighth, and noise excuses at most half | 1.06 to 1.49 |
| A paced reader fetches 256 KiB at a time, not 2 MiB | 1.06 to 1.39, and one of 1.59 |
| The last two, which are kept | 1.13 to 1.42, and **one of 3.5** |

The outlier was seed 2. A trace of each broker's rate showed that the writers had left one for 400 ms. It took that for a lull, doubled its readers' rate from 9 to 1,097 MB/s,
and had a full link when they came back. Now a node's index server tells the budget that the log grows, and readers get no lull meanwhile. A node beyond the first 16 that follows no epochs is not told.

| Change | Seeds | Over 1.5 |
| --- | --- | --- |
| None | 12 | 3.45 and 2.46 |
| No lull while the log grows, which is kept | 30 | 1.91. The median is 1.28, and replays take no longer |
| That, and steps of 1 ms for readers in place of 5 | 30 | 1.87, 1.52 and 1.51 |

**Open.** Seed 5 (`-Dweft.seeds=6`) passed before and now fails, with no lull: one broker's rate grew by its usual 4% to two thirds of the link before its appends' mean delay told it to yield.
The budget also counts only bytes,
though a filtered fetch of single messages takes a disk read for each, and every late reader scans the whole index.

## Zones

The plan names the servers of the reader's zone, so no list of nodes or replicas had to change. Pushes come from the broker that took a batch, so only those of the zone are
used. In `ZoneTest`, under 5% of the bytes that are read cross zones. With twenty racks each would gather the same topics from the others, so a rack counts only if it has half the segments.

## A check under faults and upgrades

Three brokers and three relays ran in three zones, from ec093505 to 4ba57721, on a very busy machine. There were 39 readers, a third of them of 0.3, and librdkafka with every codec.
Two runs killed and paused nodes, and eight upgraded some or all from 0.3. No reader missed, repeated or changed a message. Groups, TLS and limited rights were not part of it.

- One run's check failed on Kafka's offsets from before the upgrade's end, which it wanted consecutive. They are positions, so later runs asked that they rise and match the acknowledgements.
- While relays of both releases ran, their readers stalled again and again, once for 12.8 s. The releases rank relays differently, so two can wait for each other.
  Now an upgraded relay reads from the brokers until the upgrade ends. Gaps over 0.9 s fell from 264 and 220 to 30 and 6 in two runs, and the 12.8 s to 2.5. Meanwhile each such relay with a reader of the whole log costs the brokers a copy of it.
- **Open.** Among twelve paced replays, with faults, one went 6.7 s without progress. It was not traced.
- All readers paused for 5 to 7 s once, in a run that paused a voter before a restarted one had its seat again.

`KafkaOffsetsTest` once bounded a producer's extra wait by exactly one round trip, 2 ms. Over 1,501 sends it was 2.0 to 2.4 ms at 3fb06fa0, and is 2.1 to 2.3, so that bound had held by luck.

## Limits of direct reads, as of 0.6

Fetching a push that is only late would double the load on a full link. So the reader first waits, and waits longer whenever a push has beaten its fetch. If pushes flow and still miss a long wait, it stops them until it keeps up again.

A reader cannot check that a filter has left out only what it should.
