# 361. Three hundred clients of single messages

**Problem.** [180](filtered-reads.md#180-filtered-reads-at-the-cost-of-the-bytes-that-are-wanted) was measured with all groups in one client. Kestrel's
are separate processes. With `--reader-clients 300` on twelve nodes, 00088c86 left messages unacknowledged and gave no result at 100,000 single
messages a second. With relays, readers that divide the log also made the servers send it twice.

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

RESULTS
