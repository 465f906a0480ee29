# How can ordering scale without losing each publisher's order?

## 1. What limits Embarcadero and the rest of the family

### The problem

Weft takes one idea from Embarcadero: brokers store payloads, and a sequencer orders only descriptors and restores each
publisher's order. Before building on it we had to know where that design stops. Nothing in this entry was measured by
us. The Embarcadero findings come from a reading of its source at `cd62a6b`. The figures
for Corfu, Scalog, Boki, LazyLog and Delos come from summaries of their papers.

### Embarcadero's limits, in the order they bite

| Limit | Evidence | What Weft does instead |
| --- | --- | --- |
| One host | All brokers share one memory region. Ordered and unordered throughput are equal, at 11.1 GB/s with no copies. With two copies on disk it does 1.37 GB/s | Nodes share nothing. Each adds its link and its disk |
| Clients | A thread for each connection, 4,096 publisher slots, 32 brokers compiled in | Event loops, shared connections, and flat tables in shards |
| The serial commit | One thread writes an index entry for every batch, at 0.1 to 0.5 M batches/s by its logs | The serial step sees one proposal for each shard ([02](two-levels.md#2-why-the-sequencer-has-two-levels)) |
| Reads | Every subscriber scans the whole index. One got about 280 MB/s | Index servers on every node, ranges from any replica, and relays |
| Faults | Held batches keep their ring slots, a gap fences the client after 30 s, and nothing replaces the sequencer or a replica | A parked table, resends, generations, and repair |

The obvious reading is that the single sequencer thread is the problem. It is only the third. Sharding it is needed, but
storage, connections and reads must scale out too, and most of Weft's code is there.

### Traps in its history, and the rule that each became

| Trap | Rule |
| --- | --- |
| An old sequencer's signal acknowledged a batch that its successor had dropped | Every final answer waits for a commit in the generation that gives it |
| Counting and assigning positions used different filters, which left a hole | Positions come from the entries of a slice and nothing else |
| A second copy of the order lost entries | The epoch log is the only index. Everything else is a cache of it |
| A timeout was treated as proof of a write | A clock may cause a resend or a new owner, never an outcome |
| Numbering began at the first number seen | A publisher is opened first, and numbers from 0 |
| Short gap leases caused storms of fencing | A shard never skips on its own |
| Sweeping the hold buffer took 900 ms of each second | No work in a shard grows with the backlog |
| Checks that counted messages missed corrupt payloads | The benchmark checks content and order |

### The others

| System | How it orders | Why it is not enough |
| --- | --- | --- |
| Corfu | A position first, then the write | Holes need fillers, and a retry breaks a client's order |
| Scalog, Boki | Replicate first, then agree on cuts | No order for one client across servers |
| LazyLog | Acknowledges before the position is known | Publishers want their positions |
| Delos, LogDevice, BookKeeper, Kafka, Aeron Cluster | One server numbers a log's entries | The payloads of one order pass through that server |
| Diskless Kafka | Any broker stores, a coordinator gives offsets | An early batch is rejected, and latency is hundreds of ms |

Scalog's "replicate first, order a small cut" is the nearest relative. Weft adds the step that Scalog lacks: a shard that
holds an early batch until the one before it has come.

## 2. Why the sequencer has two levels

### The problem

Two jobs look like one. Restoring a publisher's order takes work and memory for each batch, and can be split by
publisher. Giving out dense positions cannot be split, and must go through consensus. At the reference load (40,000
publishers, 4 M messages/s) there are 62,500 descriptors a second in batches of 64, but 1 to 2.7 M when batches are cut
after 5 ms. No Raft group carries that one entry at a time.

### The choice

Shards do the work for each batch and propose slices. The root grants each slice a range of positions, so its work in an
epoch grows with the number of shards. The same store that holds batches holds large slices, checkpoints and the epoch
log, so there is one replicated store and one consensus group.

The cost is one more hop each way, and a second sync on every acknowledgement.

### Rejected on paper

None of these was built or measured.

| Idea | Why not |
| --- | --- |
| Order first, then write | A crash leaves holes that need fillers, and a retry breaks a publisher's order |
| Pin each publisher to one broker | No gaps, but a publisher is capped at one broker and stalls on each failure of it |
| A Raft group for each shard | 2f+1 copies and an election for each shard, where the root can already fence |
| No root: merge the shards' epochs in a fixed rotation | Every epoch waits for the slowest shard, and a dead one stops everybody |
| Shards record their grants in later slices, with no epoch log | A fenced owner loses a grant that the root has dropped, and a split leaves grants with no owner |
| A restarted voter asks a majority what it missed | The leader can still commit with an acknowledgement that the voter forgot |
| A shard skips a gap after a deadline | A dead publisher would leave holes in its own stream, and a loss could go unreported |
| Write to f+2 replicas and wait for f+1 | Replicas would no longer all hold every ordered record, which repair relies on |

### One change from the first design: who knows a segment's length

The first design had every shard remember, and checkpoint, the highest offset that it had ordered in each open segment,
and report it when the segment closed. That state belongs to a shard, not to a bucket, so it does not split or merge
with the buckets.

Instead each proposal lists the segments that its slice touches, with their highest offsets, and the catalog keeps the
maximum. A shard confirms a closing by naming the view version that it has acted on. Shards then keep nothing durable
about segments. The price is 12 bytes in a proposal for each broker lane that fed the slice. That grows with a shard's
brokers, which are bounded, and not with batches.

We also looked at not closing segments at all, and letting the length be whatever has been referred to. That fails: a
descriptor held in a shard could be ordered after repair had copied a shorter prefix, and would be acknowledged with
only f live copies.
