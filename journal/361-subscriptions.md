# 361. Three hundred clients of single messages

**Problem.** [180](filtered-reads.md#180-filtered-reads-at-the-cost-of-the-bytes-that-are-wanted) was measured with all groups in one client. Kestrel's
are separate processes. With `--reader-clients 300` on twelve nodes, 00088c86 left messages unacknowledged, and gave no result for 100,000 single
messages a second within the time allowed. With relays, readers that divide the log also made the servers send it twice.

All real runs here are `bench/point --nodes 12 --workload groups --reader-clients 300` unless they say otherwise, on one machine with 32 cores and one disk,
with JDK 25. Every delivery was checked.

## The roofline

At 200,000 messages a second there are 940,000 deliveries, 3,100 for each reader. The root makes about 1,000 epochs a second. A frame costs a
send, a receive and two wake-ups, of the client's loop and of its application. By the threads' times in the first run of subscriptions, that is about 30 µs on that
machine. Copying and checking a message take about 2 µs. The rest of this table is worked out.

| Design | Frames a second | Cores | Links that a byte crosses |
| --- | --- | --- | --- |
| Pushes from every broker, and entries | 1,000,000 | Over 20 | 1 |
| The same, with pushes held for 4 ms | 880,000 | Over 18 | 1 |
| One server gathers a topic, and sends a frame for each epoch | 290,000, and 100,000 between servers | 10 | 1.2 |
| The same, with a frame every 2.5 ms | 120,000, and 100,000 | 6 | 1.2 |
| All groups in one client | 150,000 wake-ups | 4 | 0.2 |

One plain reader at that rate already takes 16 to 17 cores. Holding pushes gains little, since one broker has only 260 messages a second for one reader.
So only a server that has all brokers' messages can fill a frame, and even it must not send one for each epoch. That conflicts with delivery within 1 ms
of the acknowledgement, which for 300 clients on one machine would take 10 cores.

A profile with 25 subscribers on each of three nodes agrees. The socket's send is 45% of the serving loop, and selecting and copying 14%. In the clients, waiting and
waking are 43% of the loops' time and 39% of the load's other threads, and checking frames is 5%.

## What was built

| Change | What it gains by itself |
| --- | --- |
| Subscriptions: a topic's readers meet at one server, which runs the client's own shared tail for them | From no result to 100,000 a second at ack p99 96 ms, in one run. It collapsed at 200,000 |
| A rest of 100 µs for each reader that was woken | 75 clients woke their applications 30,500 times a second for 188,000 deliveries. Unthrottled, that would be about 45,000 at that run's 600 epochs a second, by estimate. It adds up to 1.5 ms at the median |
| A window waits for a late push | With pushes 30 ms late, 2 fetches instead of 841, and 1.10 times the wanted bytes instead of 1.62 (`PushTest`) |
| One fetch takes up to 64 ranges | 55 fetches instead of 211 for a replay of 200 scattered batches (`FilteredReadTest`) |
| A broker selects once for readers with the same filter | Not measured alone. Thirty groups of four members have four filters |
| A chunk's release no longer wakes the client's loop | One wake-up of three for each frame, by count |
| A subscriber leaves only a server that alone is slow | 4 moves instead of 930 in about 25 s, with 190 clients on an overloaded machine |
| A reader stays out of a shared tail that it would widen too far | Four readers of one share of one topic each get under half of the log, where they got all (`SharedTailTest`) |

180 had rejected standing subscriptions, since each of their servers took in the whole log and groups that divide the log crossed several links. Here a
server takes only its own topics, and a reader subscribes only if others want the same.

**Who decides.** One server of the ring counts what all readers want. Counting at each topic's own server would miss readers whose lists of topics
overlap. Counting at the brokers' pushers would lose sight of the readers that have left for relays. The same count lets readers that divide the log
pass the relays by. With two relays, `bench/reads --steps divided` gives 1.10 times the log for topics of single messages, 1.03 for batches of 64, and 1.05 for key shares,
where it was 2.

**What went wrong.** Subscribers first judged their server as readers of stripes do, against the median of the others' last echoes. On a saturated machine every
server is sometimes late. Each move made another server read that topic afresh, which made more servers late. At ed9ebff1 the load collapsed at 100,000 a second in
three runs of three, with ack p99 from 0.6 to 2.2 s. The compilers also took 3 to 4.5 cores in those runs.

**Cost.** There are now three paths. A subscriber waits about 280 ms for a frozen server, and up to 1.9 s for one that is cut off from the cluster alone (simulated). A direct
reader waits about 200 ms. A reader that is behind cannot subscribe until it has caught up by itself.

## Results

The new code is 226befe2. Each figure is a window of 3 s, and those in one row follow each other on one cluster, so they are not independent runs.
The figures of 2a076a4 with 300 clients are from separate clusters, about 20 minutes earlier. No run here broke a promise. Times are p50 / p99 in ms, and cores are the
servers' plus the load's.

| Single messages, twelve nodes | Rate | Ack | Delivery | Cores |
| --- | --- | --- | --- | --- |
| One plain reader | 200,000 | 5.9 / 22.2, 5.3 / 21.4 | 6.5 / 24.1, 5.7 / 21.9 | 10.9, 9.8 |
| 300 topic groups in one client | 200,000 | 6.1 / 16.0, 6.7 / 15.2 | 7.5 / 17.5, 8.1 / 16.5 | 18.0, 18.1 |
| 300 topic groups in 300 clients | 100,000 | 25.6 / 232 | 26.7 / 199 | 23.3 |
| The same | 150,000 | 29.3 / 618 | 29.2 / 601 | 23.7 |
| The same | 200,000 | 28.7 / 104, 20.6 / 61 | 26.8 / 108, 20.3 / 61 | 23.8, 23.3 |
| The same at 2a076a4 | 20,000 | 17.2 / 64, 13.7 / 25, 12.7 / 28 | 46 / 153, 34 / 60, 30 / 58 | 17.6 to 18.9 |
| 300 key-sharing groups, 1,860 members in 300 clients | 30,000 | 563 / 2,074, 52 / 288 | 760 / 2,511, 86 / 302 | 24.6, 21.9 |
| The same at 2a076a4. A third run gave no result | 10,000 | 19.6 / 313, 12.8 / 71 | 269 / 621, 4,510 / 4,624 | 19.4 in the first |

| Batches of 64, five nodes, one window each | Rate | Ack | Delivery | Cores |
| --- | --- | --- | --- | --- |
| One plain reader | 300,000 | 4.3 / 13.8 | 4.5 / 15.1 | 5.5 |
| The same at 2a076a4 | 300,000 | 5.7 / 22.3 | 6.0 / 22.8 | 8.3 |
| One plain reader at the peak, and at 2a076a4 | 907,000 and 945,000 | | | |
| 300 topic groups in 300 clients | 300,000 | 7.0 / 15.9 | 7.1 / 15.6 | 14.4 |
| The same | 500,000 | 19.3 / 65.1 | 18.9 / 65.1 | 19.5 |
| 30 exclusive groups that read everything | 200,000 | 5.9 / 19.9 | 7.7 / 44.5 | 16.2 |
| 30 groups of four that share the keys | 160,000 | 8.9 / 28.0 | 4,178 / 6,611, and they did not catch up | 19.2 |

Three hundred clients now get 200,000 single messages a second, where 2a076a4 misses the bound at 20,000. But the bound of 20 ms is met only if the groups share a client.

| Still missed | What is known |
| --- | --- |
| 300 clients of single messages | They add 13 cores where the roofline has 6, and the serving loops alone take 4.6. The rows are in the order of time, and improve as the compilers fall from 3.2 cores to 0.8, so the cluster was not warm after a minute. Readers also fell behind during the unreported load at the start |
| Key-sharing groups of single messages | A member gets 75 messages a second, so each delivery is a frame whatever the design. Members' heartbeats and commits take over a core more. The compilers took 6.2 and 2.2 cores |
| Key-sharing groups that read everything | They were behind, where pushes do not help: the replicas' disk threads took 5.3 cores. Each member that is behind has the replica read and check every batch for a quarter of it. Readers that catch up are also paced. The next step is to select once for those too |
| Delivery within 1 ms of the acknowledgement | It trails by 1.4 ms in one client at 200,000 a second, and by 0.1 for batches. For 300 clients of single messages the medians are as close, but on a saturated machine |

Not built: a client whose application reads its own socket, which would save one wake-up of two, and fewer serving nodes at a moderate load.

One run of key-sharing groups in overload, on a draft, reported a broken promise, and its record was not kept. The likely cause is in the benchmark, which called a group
finished while keys were between two members. e5f85d8c closed that. It has not recurred, but the cause was never confirmed.
