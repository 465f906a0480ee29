# How is the index kept, and how does it reach readers?

## 3. The epoch log and its readers

### The problem

The root must forget epochs, or its snapshots grow with the log. Readers must still find any position, and a time, as
fast in a long log as in a short one. A shard's new owner must replay from any epoch.

### How the root finds archived epochs

The options were weighed on paper. The archiver writes a block every 500 ms or every 512 KiB.

| Option | Root's memory after a week | A seek |
| --- | --- | --- |
| A reference for each block | 1.2 M spans or more, in every snapshot | One fetch |
| A reference for each segment, then scan it | Small | Reads up to a whole segment |
| Fold every 256 spans into a page, and pages likewise | At most 255 spans for each level, and three levels | Three fetches when cold |

We chose pages. They are records in the same segments as blocks, so they need no store of their own. The catch was
trimming. Dropping whole spans would have kept up to 9 hours of index behind a second-level page. So the leader looks up
the exact epoch of the trim point, as a reader would, and commits that number.

### One record under way

The archiver derives its next record from committed state, and writes one at a time. So no failure needs recovery: a
refused or lost commit leaves an unreferenced record, and the next tick tries again. The cost is a ceiling of 512 KiB for
each sync and commit, which is about 250 MB/s at 2 ms. The root's inline slices must stay well below that anyway.

### Followers keep a place, not a cursor

The first sketch gave each reader a cursor that switched between a tail mode and a history mode. The switch is where
such code goes wrong: the window moves while a block is being fetched. Now a follower keeps only its next position and
looks it up afresh after every sign of progress. The lookup is a binary search in the window or down the cached pages.
There is no switch, and a slow follower holds no memory.

The same trick bounds the tree. A parent never queues for a slow child. The child skips to the oldest epoch at hand, and
its own readers find the rest in the archive.

### The root feeds one follower

With a fan-out of 16, the root's loop would make 16 socket writes for each epoch, on the path of acknowledgements.
Instead it feeds only the index server of its own node, in process, and that feeds the top of the tree. It adds one hop
between threads to delivery.

### Not every node needs every epoch at once

At first every epoch went at once to every node and on to every standby shard. The scale test showed what that costs:
epochs were by far the busiest traffic, at 33,000 frames a second on one node of 50 and 86,000 on one of 200 (simulated,
20 batches a second for each node). On five real nodes it also woke nine threads for each epoch, on a machine where a
wake-up costs more than the work.

Now a node asks for epochs eagerly only while it or a node below it has a reader. The others get them with the 50 ms
heartbeat. A new generation is an epoch without slices, and goes to everybody at once, so a takeover does not wait. In
clusters of more than 16 nodes a parent also rests between sends, for up to 5 ms, which delivery pays at each level.

### Impatient followers starved their source

After a storm of restarts on an overloaded machine, one cluster stayed half dead for 90 s while its status said ready. Only
the leader's node took over shards, and readers stood at the end that the log had before the storm. The data was whole: the
same folders started cleanly. We first suspected the fetching of checkpoints, and then a race in starting a node.

What fitted every symptom was this. A node left a source after 200 ms without a frame, and connected again. With one
source, that is the same one, which then encodes its whole window once more before it flushes. So a source that was ever
slower than 200 ms for a first frame stayed so, and no child got an epoch. Delaying that service by 400 ms in the simulator
gave the same stall. We could not confirm it in the original processes, which had ended. The patience now doubles with each
silent source, and a new follower is started gently.

The random faults had missed it because they always heal, and the simulator charges nothing for computing.

## 102. Why all readers stalled together

**Problem.** At 2c57e1f, Kestrel's shape ran on 130 separate machines with 760 cores in all. The data nodes were both brokers and relays, and
300 groups between them read everything. 4.0 M messages a second were acknowledged and delivered for 410 s, with 0 violations. All readers
stalled together three times, for 8 to 17 s. Only this summary of the run was kept. [95](filtered-reads.md#95-filtered-readers-of-a-log-that-needs-hundreds-of-relays) gives the stalls as 8 to 10 s, and no
record is left to say which is right.

**The suspect.** A relay asks its parent in the tree for the entries of its stripes, and its last resort was its own index. After 100 ms of
silence above it, every relay therefore woke its index, which took all the recent epochs that its parent held. Each parent then sent its whole cache
to 16 children, over the link that also carries its stripes and their entries. That made it silent again. Since e2d2ca2 the last resort
is the top of the tree.

### Simulated

The harness is not kept. `FeedTest` checks the waking itself. There were 96 relays, 1,000 stripes a second, and eight readers that shared the keys.
Bytes were weighted so that one copy of the epochs costs 6.3% of a relay's share of the log, as at Kestrel's rate, and the cache of epochs
was 8 MiB, or over 20 s. The leader lost power, and the run went on for 18 s. The two columns differ only in e2d2ca2, on fe413f7.

A link either shares itself evenly among its connections, or is one queue. Real links lie between the two.

| Link | Load on it | Seeds | Without the change: longest stall of all readers, s | Behind at the end, s | With it: stall, s | Behind, s |
| --- | --- | --- | --- | --- | --- | --- |
| Shared evenly | 30% | 3 | 0.1 to 0.3 | 0.2 to 0.4 | 0.1 to 0.2 | 0.2 to 0.3 |
| | 45% | 2 | 0.8 to 0.9 | 2.2 to 2.4 | 0.2 to 0.3 | 0.3 to 0.5 |
| | 60% | 1 | 0.1 | 4.6 | 0.1 | 3.6 |
| One queue | 30% | 3 | 1.0 to 1.2 | 1.8 to 4.8 | 0.1 | 0.1 to 0.3 |
| | 45% | 2 | 2.0 to 4.4 | 15 to 16 | 0.2 | 0.3 to 0.4 |
| | 60% | 2 | **3.6 to 9.9** | 19 | 0.5 to 0.6 | 0.6 to 3.3 |

Without the change, the tree carried 17 to 38 times its usual bytes in all of these runs but one, where it was twice. With the change it never carried more than
usual. A parent that paused for 200 ms, and all voters pausing for 500, set off such a storm too, at 30%. With one queue no fault was needed at all: the
queue itself was silence enough, and the storm had begun before the leader was lost.

**Verdict.** The mechanism is real, it can stall all readers for as long as was seen, and the change removes it. That it was the cause on the
machines remains an inference. Only the harsher link gave stalls of that length, and the run has not been repeated.

### What remains

At 60% of their links, relays fall 2 to 3 s behind in 20 s with no fault, with or without the change. Stripes go to relays by a hash, so
queues are uneven. Relays then also pull about a sixth more, probably because readers move stripes off those that seem slow. We did not change that, and
the sizing guide says to stay under 45%.

Nodes that woke for other reasons took their parent's whole cache too ([103](epoch-log.md#103-waking-without-history)).

## 103. Waking without history

All figures are simulated, from `ScaleTest` with 1,000 nodes.

**Problem.** The loss of the leader's rack stalled publishers for 692 ms, against about 220 at smaller sizes. The log showed one takeover of 553 ms, which
is about the archive's interval. The test's cache of 1 MiB holds less than that at this size, so we ran it with the default 16 MiB for the first time. The stall fell to 447 ms, but
the test **failed**: the busiest parent sent 72 MB of epochs in a second, where the limit is 52 and the steady rate 29.

**Wrong guess.** We took it for the new standbys of the 20 shards that are balanced after the start, and so for a fault of the test's timing. Counted second by second,
the moves were over two seconds before the traffic rose, to 72, 53 and 39 MB. A node that wakes asked for every epoch that its parent had, though
a reader at the tail needs only the last few. The small cache had hidden that. It is the storm of [102](epoch-log.md#102-why-all-readers-stalled-together) again, from
whichever nodes a reader or a relay wakes.

| Option | Why not |
| --- | --- |
| The parent sends only the last second | If the archive is further behind than that, the epochs in between are nowhere to be had until it catches up |
| The parent paces what it sends | The reader waits for the newest epoch, which comes last |
| Heartbeats carry the archive's end | It changes a message between versions, for a rare event |
| **The node asks the root where the archive ends, and follows from there** | |

With that (33370a7) the parent sent 29 MB, and the stall was 451 ms. A node with a shard or a standby, or at the top of the tree, still takes everything, since shards
replay from their checkpoints.

**The cost.** Waking takes a round trip to the root more. While the root has no leader, a node waits up to 5 s before it asks for everything as it used to, and
its reader meanwhile tries other servers.

**Not traced.** One takeover still takes about 0.3 s at this size.

## 221. The leader's copies of each descriptor

### The problem

The root's leader sent each descriptor 23 times: to 4 followers, to the 16 nodes at the top of the tree even with no reader, and to 3
replicas of the archive. That bounds ordering by one machine's link.

### Options

| Option | Result |
| --- | --- |
| Every voter always feeds its own index server | Not built. A follower hears of a commit with the next append, and two of four get appends only every 25 ms. Making them prompt takes the messages and syncs that `Quorum` saves |
| A narrower top of the tree | Not built. Every reader would wait for one more hop |
| Only nodes on which nobody waits leave the leader | Chosen. They got their epochs with 50 ms heartbeats already |
| A follower runs the whole `Archiver` | Not built. It would act on a directory that is a tick old, and a second role would have to fail over |
| The leader asks a follower to store a block, and commits its place itself | Chosen. A follower that fails costs 500 ms of archiving, and needs no recovery |

### Measured

`EpochTreeTest.theLeaderSendsEpochsOnly`: 16 simulated nodes, f = 2, 1,000 single messages a second, no reader. The leader's kB in 2 s:

| | Raft | Epochs | Archive | All |
| --- | --- | --- | --- | --- |
| Before | 1,911 | 2,946 | 392 | 5,249 |
| After | 1,891 | 0 | 0 | 1,891 |

Each change removes its own column. A node with a reader follows the leader as before, so the tail takes the same path, and the leader sends
4 copies and one for each such node at the top. With readers on all 16, only the archive's copies are saved.

### What went wrong, and the cost

`FullDisksTest` found that a follower's writer kept a block that the leader had stored itself meanwhile, and never came out of the shortage
with it. The follower now drops it after 500 ms, and the leader writes alone during a shortage.

A node opens a connection to the leader when its first reader comes or it is given a shard, and a standby is up to 50 ms further behind.

## 322. Who feeds epochs at 25 and 50 nodes

`ScaleTest` found the busiest node's bytes of epochs growing 3 to 4 times from 25 to 50 nodes, against a bound of 3. A count of each link, simulated, showed three causes.

| Cause | Change | Streams of the busiest of 50 nodes |
| --- | --- | --- |
| The tree filled one parent after another, so the first voter had 16 children besides its part of the top | A level is dealt out evenly, from the end of the one above | 12, then 10 |
| The leader fed each top node with a reader below it, and stripes wander faster under more load | The top follows the voters once the tree has a second level. It costs those readers one hop | 8 |
| Nodes that woke while the cluster formed, and needed no epochs, climbed to the leader for 5 s | They go back to sleep | 5 |

In one second of seeds 1, 10, 11 and 12 the growth is now 2.0 to 2.6. The test still sums several seconds and seeds. In one second of seed 1, two of its three readers drew the same index server, which
doubles that node's traffic. Any change that shifts the seed can do that.

## Limits, as of 0.6

A log that has never been trimmed keeps all its epochs, so that a [recovery](../docs/internals/recovery.md) can rebuild lost checkpoints. If blocks cannot be stored and the epochs fill their share of the leader's memory, the root grants nothing more.

In a large cluster, a node that has no use for epochs gets none, so the traffic grows with the readers and not with the cluster. A server with a reader fetches every stored slice. So filtered readers and relays keep to 16 servers at most, which in a large cluster are relays if there are any.

Questions about where a segment lies go up the same tree. The root hears each only from the top of the tree, however many readers are replaying.
