# How are hundreds of groups and filtered readers served?

## 36. Relays and filtered reads

**Problem.** 300 groups cannot each pull the log from the brokers, and a reader of 1% should not receive the other 99%.

**Choice.** One service, the feed, serves ordered chunks from a cache, filtered or not. Relays run it, and so do brokers, for
filtered reads in a cluster without relays.

- The reader pulls a range of positions, and any server serves any range. Stripes are only advice that keeps caches warm, so
  nodes with different views or settings cost bytes, never a wrong answer.
- One loop caches a stripe, but every loop sends it. Tying readers to the caching loop would be simpler, but at the tail all
  readers want the same stripe, and one thread would serve them all. It costs two hops between threads for each send.
- Relays chain by themselves, in rings ordered by id. A list of upstream addresses for each relay would be one more thing to
  get wrong, and could form a cycle.
- A filtered message is checked against a checksum from its publisher. A publisher can write a wrong one. If readers refused
  it, one bad client would block them for good, and if they tolerated it the check would mean nothing. So the server corrects
  it, but only when the whole batch still has its publisher's CRC.

In the simulator (`FeedTest`), bytes that leave the brokers are within 5% for 5 and 300 groups, and for one ring and six. A
reader of one topic in a hundred, or one key share in a hundred, gets between 0.7% and 1.7% of the bytes.

### What went wrong

**A slow relay was never left.** The first rule gave up on a server that blocked one stripe for a second. With 100 ms added to
a relay's link in the simulator, each of its stripes took less than that, and the reader was 6,466 messages behind after 10 s.
`Laggard` now adds up blame across stripes, and discounts it when servers take turns at blocking, as they do when all are busy.

**One reader is slower through relays than directly.** Replaying from tmpfs through two relays, on a machine at a load average
of 40 to 60, single runs:

| Reader | GB/s |
| --- | --- |
| 6 stripes of 8,192 positions at once, 32 MiB | 1.1 to 1.2 |
| The same with 128 MiB | 1.5 to 1.7 |
| 12 stripes, 64 MiB | 0.8 to 1.0 |
| 10 stripes of 4,096, so that one fits its credit, 64 MiB (ece7c4c) | 1.0 to 1.2 |
| Directly from the brokers, in the same minute as the last | 4.7 to 5.0 |

I guessed first that too few stripes were open, and then that a stripe waited for credit. Neither change helped. Timing each
pull showed 5 to 25 ms until its first chunk and 10 to 35 ms until its last, with no thread saturated: a miss passes through
about ten threads, each of which had to wait for a core. It needs measuring on an idle machine. A lone fast reader can set
`useRelays(false)`.

With 300 groups and two relays, `bench/main-job --rate 20000 --readers 300 --read group --warmup 8 --nodes 7 --roles 6-7=relay`
delivered 7.2 GB/s while catching up, at a load average of 72 (ece7c4c). It was not compared with plain TCP.

**Cost.** A batch that crosses a stripe's end is sent twice: 1.6% at 64 messages a batch, but several times over for batches
of tens of thousands of tiny messages.

## 38. How many stripes a reader pulls at once

**Problem.** Four filtered readers kept up with only 30% of a 640 MB/s log, and one reader through relays was several times
slower than a direct one. All runs here are on tmpfs, with 1 KiB messages, on 32 cores that other work shared.

```
bench/main-job --data /dev/shm/feed --retention 1GiB --rate 600000 --topics 4 --read-topics 1 --readers 4 --seconds 6 --warmup 6
```

**Cause.** No thread was saturated. A reader had at most ten stripes of 4,096 positions under way, however little its filter
passed. At a load average of 260, a pull took 100 to 500 ms on cold servers, so ten of them covered less than 600,000
positions a second. The readers fell behind retention, and did not recover from that while the load lasted.

**Choice.** Count the window in bytes. A pull's credit is the most that a recent stripe took, between 1/64 and 1/10 of the
reader's total, and a reader that is behind opens as many as fit. The bound on credit is unchanged. Pulls beyond ten are
closed after 3 s at an idle tail. This takes in 2bbfe51, which gave a filtered reader two pulls for each server.

Replays of about 2 GB by one reader, in GB/s of log passed. Old (f3fdad0) and new clients took turns on one cluster, twice
each, with four passes in a process. Each figure is the median of the last three passes.

| Reader | Load average | Old | New |
| --- | --- | --- | --- |
| One topic of four, from 5 brokers (*) | 240 | 1.5, 2.7 | 3.0, 3.5 |
| One topic of four, from 2 relays (*) | 53 | 2.5, 4.1 | 6.0, 5.2 |
| One key share of four, from 2 relays | 26 | 3.0, 3.2 | 4.3, 8.0 |
| No filter, from 2 relays | 26 | 1.8, 1.8 | 2.1, 2.1 |
| The same with a buffer of 256 MiB | 26 | 2.1, 2.4 | 2.4, 2.7 |

(*) With an earlier limit of 40 pulls, as are the simulator's figures and the runs of the command above.

In the simulator (`FeedTest`), with 20 ms added to its link, a reader of an eighth of the keys replays 400 stripes in 662 ms,
down from 1,717. A reader with no filter takes 1,721 ms either way.

With `--keys 10000 --read shared --members 4 --readers 4` in place of the topics, at a load average under 20, both kept up.
Delivery p99 was 200 ms before and 87 ms after, in one run each.

### What it did not fix

**The command above shows no gain.** It mostly measures the machine's load. The old code failed twice at load averages of 108
and 260, and kept up three times, at 92 to 191. The new code failed once at 224, and kept up twice at about 110. On a warm
cluster the old client failed one run of four and the new none of three. Where both kept up, the median delivery took about
twice the median acknowledgement.

**A reader with no filter is still slower through relays**, at about 2 GB/s against 6 to 7.8 directly. With ten pulls open,
most stripes arrived in 4 to 20 ms, and all waited for the slowest, at 20 to 30 ms. But four times the buffer gains only 15 to
30%, so the window is not the whole cause. No thread used more than a third of a core. Filtered readers cause the same fills
and are faster, which points at the sending of whole stripes. I did not find out more.

**Cost.** A reader that is behind can have servers fill 64 stripes for it, and can exceed its credit by a frame for each.

The limit of 64 pulls later became four for each server ([82](filtered-reads.md#82-who-serves-a-stripe-and-how-many-are-under-way)), and [83](reading-the-log.md#83-measuring-the-read-side) has more on the reader with no filter.

## 82. Who serves a stripe, and how many are under way

Both problems were found [on separate machines](many-machines.md#66-what-stopped-weft-on-separate-machines). The changes (d09c914) were checked in the simulator,
whose links have a delay but no limit, and on one machine.

### A slow log with many readers

**Problem.** One relay served a stripe to its whole ring. At 15,600 messages a second a stripe lasts 262 ms, and with 24 busy
relays one of them then had seconds of work while the rest stood idle. The median delivery took 2,976 ms, against 173 with rings
of one. But rings of one make every relay take in the whole log, which a fast log forbids. No fixed size suits both.

| Option | Verdict |
| --- | --- |
| Smaller stripes | Measured there: worse |
| The root sizes the rings from the log's rate | Not built. It needs agreement and damping, and is wrong for a mix of full and filtered readers |
| A crowded relay sends readers on | Not built. It needs a count across loops and a new answer |
| Each reader picks a place in the stripe's ranking | Built. No message changes |

A reader that takes a share of the log proves that one link can carry that share. So it spreads over that share of its ring,
and over less as stripes pass faster than 100 ms. Relays used to pull from lower ids, which cannot mix with pulling by rank
inside a ring: two nodes with different views could wait for each other for good. So all relays now form one tree for each
stripe, by rank alone, on which any two nodes agree.

In `FeedTest`, six relays share 60 readers of one slow stripe while the brokers send it once. For a replay, or for readers of
one topic in a hundred, the relays together pull under 1.2 times the log.

**Cost.** A reader of a slow log passes through one or two more relays. A relay may connect to any other.

### Filtered readers of a fast log

**Problem.** With 48 brokers, 300 groups of one topic each fell behind at 640,000 messages a second. Whatever stopped that run,
the design had a ceiling: 64 stripes of 4,096 under way, at the 190 ms seen there, are 1.4 M positions a second on any number of
machines.

**Choice.** Four stripes for each server. In `FeedTest`, with 48 servers, a round trip of 120 ms and 1,100 stripes a second,
the reader ends 26,841 positions behind of 40,000 with the old limit, and 2,478 with the new. More open pulls would have meant more
heartbeats, so a session now gets ten a second and a pull one. A range with nothing wanted no longer gets a frame of its own,
and the filter no longer checks the rows of every batch for every reader, which was a fifth of a broker's feed thread.

**Failed.** Ending a selection exactly at the pull's credit, to bound so many pulls, made a filtered replay in the simulator take
4.7 s, several times as long: a stripe just above its credit waits a round trip. A pull may now overdraw by 128 KiB. An attempt to
reproduce the whole case with 16 brokers on 16 cores mostly measured the compilers.

**Not changed.** Without relays a filtered byte crosses brokers' links twice, so brokers move eight bytes for each one published
where six would do. Two designs avoid that, and neither was built:

- Every broker filters its own batches for every reader. Each must then tell each reader how far it has got, many times a second:
  720,000 frames a second for 48 brokers and 300 readers at 20 ms, whatever the rate, and more with every broker.
- The index names each batch's topic. That changes a stored format, and helps neither mixed batches nor shares of the keys.

Relays take the second crossing off the brokers.

## 95. Filtered readers of a log that needs hundreds of relays

**Problem.** On 760 machines, 300 groups of one topic each got 235,000 of 4 M messages a second ([69](many-machines.md#69-a-thousand-machines)). On
one machine, four readers of one topic in four got 19%. These turned out to be two different things.

### On one machine

The benchmark's closed loop waited for full readers and not for filtered ones, and its retention held one second of the log. At
8569a0f the readers passed about 1.4 M a second and the publishers took the rest of the machine, so in five runs of six the readers
were trimmed. Each then went to the first kept position, opened 64 stripes, and was trimmed again. The benchmark now counts each
topic's acknowledgements and waits for filtered readers as well. That is a change of method, not of speed. In a profile, the
filter and its copies were 3% of the nodes' time, and the sockets of the second crossing most of the rest.

### On many

`ManyRelaysTest` has the shape of the large run: 256 relays and 1,000 stripes a second, with a link limit on each relay, and one in
sixteen as slow as the slowest machine. Its readers start 2 s behind. At 8569a0f, given an index cache that spares the
relays the archive, they lost 0.4 s every second, while the relays pulled 3.1 times the log.

| Cause | Change |
| --- | --- |
| A stripe that had arrived still counted for its credit, the most that any recent one took. So the buffer covered under a second of the log, and one slow relay stopped all others | A whole stripe counts for its bytes. Credit follows the mean, and is topped up |
| The window widened only as the first stripe finished, at the pace of the slowest server | It widens whenever one stripe overtakes another |
| A reader left a slow relay one stripe at a time, waiting a second for each | All its stripes move at once |
| Every relay took the whole index, to use 1/256 of it. A parent in the tree then sends 16 copies, about 42 MB/s at Kestrel's rate | A relay asks its parent for the entries of its stripes: 23 copies of the index in the cluster, down from 257 |
| Every relay asked the root for every closed segment, and again after any slow fetch | Such questions go up the tree, and are cached at each level |
| A pull for each stripe, and ten heartbeats a second from each relay | Stripes and heartbeats stretch with the ring |
| Three rings, each taking in the whole log | One by default. Since [82](filtered-reads.md#82-who-serves-a-stripe-and-how-many-are-under-way), rings only bound a reader's connections |

With all of these, and 14 simulated seconds each:

| Stripes pulled as one | Frames a second for a reader, at the end | Behind, in the last 5 s |
| --- | --- | --- |
| 1 | 2,100 to 5,300 | 1.1 to 2.2 s |
| 2 | 3,300 to 3,700 | 0.5 to 0.8 s |
| 4 | 1,100 to 1,400 | 0.7 to 1.4 s |

Four was chosen from 256 relays on, because on those machines packets cost more than anything else. The simulator charges nothing
for a frame. Eight would take over a second to cross a slow link.

**Wrong guess.** I expected the first row to be the whole cure. With it and the stretch, the readers still lost 0.7 s a second, in a
model that also, by mistake, squeezed one parent's index through a link scaled for payloads. That mistake shows a real cost: a slow
parent delays the stripes of sixteen relays.

### On separate machines

Kestrel's 4 M a second were then delivered ([scale.md](../docs/scale.md)), but three times all readers stalled for 8 to 10 s, once just after
the leader was killed. The likely cause was new: a relay's last resort was its own index. Any silence of the whole tree thus woke
every relay, and each then took its parent's recent epochs, 64 MiB in that run. `FeedTest` shows the waking, and the last resort is now
the top of the tree. The run's logs do not prove that this was the cause. [102](epoch-log.md#102-why-all-readers-stalled-together) tests it in the simulator.

### Not built

| Design | Why not |
| --- | --- |
| The index names each batch's topic, and the reader fetches only those | The one design in which all cost follows the wanted bytes, for batches of one topic. It changes descriptors and stored slices, and helps neither mixed batches, shares of the keys, nor readers with limited rights |
| One standing pull for each relay | It saves the requests, which are a fifth of the frames left. The reader must still hear of every stripe |
| Relays divide the log by broker | Every relay must then tell every reader how far it has got, for each epoch |

**What remains.** A filtered reader's own cost is now level up to 256 relays, and grows with the log beyond that. The relays still
take in the whole log once for each place in it that is being read, so readers that are further apart than the relays' summed cache
do not share that work.

## 180. Filtered reads at the cost of the bytes that are wanted

**The problem.** A filtered reader pulled every stripe from a feed server, which fetched the whole log. On twelve nodes, 2a076a4
gave 300 topic groups at 100,000 single messages a second a delivery p99 of 412, 422 and 713 ms, on 15 to 17 server cores. With
groups that share keys it was 269 to 331 ms at only 10,000 a second (`bench/point --nodes 12 --workload groups --rates 100000`,
and `--workload shared`; 32 cores, JDK 25, 3 s each). One reader of very large batches made brokers serve 27 times the log.

### The roofline

This is worked out, for 200,000 messages a second, 64 topics, 300 groups, 12 brokers and about 500 epochs a second. A message has
4.7 readers, so there are 940,000 deliveries a second. A group gets six messages from an epoch, nearly all from different brokers.

| For each delivery | Frames | Payloads on links | Hops after the order |
| --- | --- | --- | --- |
| Tags, then fetch | 2.2: a request, an answer and a sixth of a frame of entries | 1 | 3 |
| Standing subscriptions on K servers | 0.17, and those of K plain readers | 1 + K / 4.7 | 2 |
| Tags, with pushes ahead of the order | 1.2 | 1 | 1 |
| The same, all groups in one client | Those of one plain reader | 0.21 | 1 |

Two things follow. With a process for each group, a design either crosses one link or sends few frames: only a server that has
gathered all brokers' bytes can put six in a frame. And whatever the design, each application thread must be woken for each
epoch that has something for it: 150,000 times a second here, and up to 940,000 with groups of many members. In a profile of a
client with 300 groups, `Fanout.spread`, which then did the waking, had 64% of the Java samples.

### The designs that were built

Twelve machines with four cores, and one client machine with eight, with a round trip of about 2 ms. Each reader had a client of its own. The
build is 46e117a with [standing-subscriptions.patch](alternatives/standing-subscriptions.patch), and K is 4. Each cell is one run of 5 s, so only
large differences count. It gives how far delivery trails the acknowledgement at the median, in ms. Every delivery was checked.

| `weft bench --publishers 4000` with | 2a076a4 | Tags, then fetch | Standing | Tags and pushes |
| --- | --- | --- | --- | --- |
| 64 groups of one topic, 8,000 single messages a second | 6.1 | 5.5 | 4.5, 5.1 | -1.1, -1.1 |
| The same, 40,000 a second in batches of 64 | 9.9 | 3.4 | 5.1 | -0.6 |
| 16 key shares, 40,000 a second in batches of 64 | 10.4 | not run | 4.6 | -0.9 |

Delivery can come first, since the index reaches a reader in fewer hops than the answer reaches a publisher. With 300 clients
on the one machine at 10,000 single messages a second, its network was full with fetches and with pushes, and waits were seconds. The run
of standing subscriptions failed to start. In one client the same 300 groups trailed by -0.1 ms, and at 30,000 a second by 1.1. An earlier
run at 30,000, the first on that machine with groups, filled its eight cores and got 6,000 acknowledged. The cause was not found.

**Choice.** Tags with pushes. Standing subscriptions cross K + 1 links for groups that divide the log, and each of their servers
takes in the whole log, which no server can at 48 brokers. Striping them by position is what relays do already. They also do
nothing for a replay. Their one advantage is real: for single messages and hundreds of separate clients they need a seventh
of the frames. Relays remain for that, and the idea of one pass is kept in three places: the index server, the pusher and the client.

### Bytes

Five nodes on one machine, with readers that divide the log between them, each in a client of its own. It is what the nodes' counters say
was served and relayed, over what was published.

| `weft bench` with | 2a076a4's servers | Now |
| --- | --- | --- |
| `--batch 1 --topics 64 --read-topics 1 --readers 64 --read group --reader-clients 64` | 2.22 | 1.09 |
| The same with `--batch 64` | not run | 1.02 |
| `--batch 64 --read shares --members 16 --reader-clients 16` | 2.04 | 1.03 |
| The same with `--batch 1` | not run | 1.03 |

### Details that mattered

| Question | Answer |
| --- | --- |
| Where does a tag go? | A record's length needs 25 bits and its count 17, which leaves 22 in descriptors, holds and entries. Nothing grows, and old entries read as "anything" |
| Batches of several topics | At first they matched everything, and a reader of 1% of such a log received 1.9%. A Bloom filter, and no item for an unwanted batch in the middle of an answer, brought that under 1.5% |
| A key share of mixed batches | No tag helps, so it gets every entry: 1.8% for a share of 1.2%. Varints brought it under 1.7%. The replica still reads each batch once for each such reader |
| A replay of a rare topic | Tags alone skip its neighbours' bytes. Summaries could skip their entries too, and are not used: for a log of single messages of 1 KiB the index alone is over 2% of the bytes |
| A slow member of a shared tail | Copying each member's batches would bound its memory exactly, at 4.7 copies of the log. Members share buffers instead, and one that is behind gives them back |
| Who may join? | At first a reader within 100 ms of the end. Thirty groups of four members, on an overloaded machine, were sent 12 times the log in a run of 5 s. With a limit of a second it was 9 times on cold nodes, and 1.7 over 13 s, against 1.04 for exclusive groups. A member reads alone for a moment after each rebalance, which is the likely rest |

The reader of very large batches now makes brokers serve 452 MB of a 452 MB log. Through relays, and for clients of 2a076a4, a
batch is still fetched once for each stripe that it crosses.

## 360. What a reader with limited rights may learn

**Problem.** After [180](filtered-reads.md#180-filtered-reads-at-the-cost-of-the-bytes-that-are-wanted), such a reader followed the index
and fetched from the replicas. That had three faults. Each has a test in `LimitedRightsTest`, which failed before 00088c86.

| Fault | Cause |
| --- | --- |
| It could learn the sizes and places of other topics' batches, which release 0.1 did not allow | A filter that names no topic gets every entry |
| A reader of a forbidden topic got silence instead of `DENIED` | It joined its client's shared tail before the denial came. The tail's filter named no topic, so no server saw the forbidden one |
| It could die when it probed a replica | The probe was a raw fetch. 2b16f3b1 had exempted segment 0 on the server, and the test fails without that |

**Options for the leak.**

| Option | Verdict |
| --- | --- |
| The index server leaves out what the user may not read | It closes nothing. A tag is a 12-bit hash, so a user with a right to a prefix can name topics that cover all hashes. Mixed and old batches match anyway. The offsets of its own batches give the bytes between them, and a filtered fetch shows where records begin |
| No entry and no place leaves the servers | Chosen. The index and the replicas again need the right to every topic |

That also removes the probe's exception, and the check of rights from the replicas' filter. Such a client shares no tail, so a server
sees each reader's own filter.

**Cost.** Its messages cross two links, as in release 0.1. If it names its topics, a subscription reads only those for it: in
`SubscriptionTest` the replicas serve under an eighth of the log for two readers of a tenth of it. If it names none, stripes still read the
whole log for it. Many readers in one such client each get their own copy.

The hand-over to and from a shared tail now has a model, `spec/sharing.pml`. It holds over 113,211 states, and fails without each of
five guards. `MissingCodecTest` shows that a node which cannot load zstd fails the read and carries on. Neither found a fault.

## 361. Three hundred clients of single messages

**Problem.** [180](filtered-reads.md#180-filtered-reads-at-the-cost-of-the-bytes-that-are-wanted) was measured with all groups in one client. Kestrel's
are separate processes. With `--reader-clients 300` on twelve nodes, 00088c86 left messages unacknowledged, and gave no result for 100,000 single
messages a second within the time allowed. With relays, readers that divide the log also made the servers send it twice.

All real runs here are `bench/point --nodes 12 --workload groups --reader-clients 300` unless they say otherwise, on one machine with 32 cores and one disk,
with JDK 25. Every delivery was checked.

### The roofline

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

### What was built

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

### Results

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

## 363. Huge batches in stripes, and replays of a rare topic

### Huge batches

**Problem.** A batch is fetched and sent for each stripe that it reaches into. One of 65,536 messages spans sixteen.

Stripes cannot be removed. Relays need them for readers with no filter, and to spread a hot topic. Brokers need them for clients of release 0.1, during an
upgrade, and for readers with limited rights that name no topic. All other filtered readers have left the brokers' stripes.

| Option | Verdict |
| --- | --- |
| A batch belongs to the stripe of its first message | Not built. Old clients expect it in each, so the cache would hold two kinds of piece |
| A reader that meets such a batch pulls enough stripes as one for eight of them | Chosen. Readers of hundreds of relays already pull several as one |

In `FeedTest`, with batches of sixteen stripes, the replicas serve 1.0 times the log, down from 15.2. A batch of up to two stripes can still be
fetched three times. A huge batch among small ones is noticed too late for the pulls that are open.

### A rare topic

`bench/reads --steps rare` writes a log in which one message in 10,000 has a topic of its own, restarts the cluster and replays that topic.

| The other messages are in | What the replicas read, of the log's bytes |
| --- | --- |
| Batches of 64 | 0.29% |
| Batches of their own | 4.04% |

That is with `--rare-rate 50000`, so 500,000 messages of 1 KiB, on tmpfs at def4ce4a.

The rest is the index. A slice holds about 40 bytes for each batch, and an index server reads it all to look at the tags.

**Summaries would not help here.** A block of the archive has the entries of 500 ms or 512 KiB, which is over 10,000 batches in a busy log of single
messages. So nearly every block has one of the topic's, and a block is read whole. A topic's track also has at most 256 runs, so beyond 2.6 M
positions it no longer separates such messages. Summaries would help a topic that comes in bursts, or far more rarely. They would also make
delivery depend on them, which it does not today, so replays do not use them.

What would meet 2% for single messages is a new format of the archive: blocks of a few hundred entries, with a filter of topics for each
in the page above. It was not built.
