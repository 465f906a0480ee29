# How do hundreds of groups follow the log for the cost of its bytes?

**The problem.** Release 0.5 does for each reader what could be done once. [A delivered GB costs 2 to 14 CPU seconds](cost-of-readers.md), where plain TCP costs 0.7, and [late readers lose ground](late-readers.md).
[A prototype](alternatives/read-stripes.patch) that sorts the log once cost about a third. It had one head, and no failures, tree, rights or compression.

**State.** This is the design, worked out against the code. None of it is built. [The model](../spec/stripes.pml) checks its rules for coverage, and every figure on this page that has no link is calculated.
[What must be measured first](#what-must-be-measured-first) lists the open choices. The rest is decided.

```
brokers --pieces--> head --blocks--> copy --rows--> reader, which merges its stripes by position
                     ^ '-------------------rows---> reader
        the index ---'
```

| Word | Meaning |
| --- | --- |
| Key | A number of 40 bits for a topic and a slot. It is not a message's key |
| Stripe, cut | A range of keys, and the division of all keys into stripes |
| Head | The server that gathers a stripe from the brokers, by the index |
| Block | A stripe's messages in a range of positions, sorted by key. It never changes |
| Copy | A server that takes a stripe's blocks from a head or another copy |
| Part | What one subscription wants: a `Filter` within a range of keys |

These are not [the stripes that 0.4 removed](ways-to-read.md#stripes-go). Those were cut by position, so every member talked to every server.

## The one rule

**Whatever is sent names the positions and the keys that it covers, and holds every message there.** Nobody infers anything from a cut, a rank or a silence.
So safety needs no agreement on who is a head, and the model has none: its head begins any block for any keys, and its reader may be sent any part of any block at any time.

A frame names its keys by a number, which stands for one part and is never used again in its session. To want something else is to open another subscription.
A server whose blocks do not cover the whole part gathers it anew, or refuses.

## Holes in the first design

The first design is the picture above and that rule, with heads chosen by a hash and quiet stripes advanced by the root's heartbeat. The rule holds in the model. Each of these slips is easy to make in building it, and breaks the model.

| The slip | The remedy | `fail:` line |
| --- | --- | --- |
| A push names no filter today, and `PushSelected` replaces a session's. What is in flight at a new cut would count for the new keys. So would holes in filtered entries | Pieces name their part. Entries are followed afresh | `UNNAMED_PIECES` |
| A later piece has come, so the earlier batch is taken for empty. But a broker leaves out whatever it has no room for | A piece speaks only for its own span of offsets. The rest is fetched | `ABSENT_IS_EMPTY` |
| A piece is sealed before its entry comes | Only entries put messages into a block | `SEALS_UNORDERED` |
| A head gathers only what is wanted, and a new subscriber widens that under an open block | A block's keys are fixed when it begins. The head seals first | `WIDENS_OPEN_BLOCK` |
| An advance gives the root's end, while a fetch is still open | It gives what was sealed | `ADVANCES_TO_HEARTBEAT` |
| A copy asks for some topics, and keeps the header of the head's block | Its block covers its own part only | `COPY_KEEPS_KEYS` |
| A block of an older, narrower cut answers a wider part | That is a miss | `UNNAMED_ANSWERS` |
| A server has dropped a block, and sends the next | A frame must begin at or below the subscription's position | `TAKES_GAPS` |
| Heads seal at different positions, and rows are sent as they lie | The reader drops rows below that subscription's position | `TAKES_WHOLE_BLOCKS` |
| The reader delivers while one stripe is behind | It delivers below the lowest of their positions | `MERGES_EARLY` |
| A head that a trim has overtaken goes on at the log's start | Its coverage ends, and its subscribers hear `TRIMMED` | `TRIMMED_IS_EMPTY` |
| A block lies across the log's start, so it is not dropped | No frame begins below the start that its server knows | `SERVES_TRIMMED` |
| One stripe finds that it lost nothing, and the reader moves on | A loss is judged after the merge, for the whole filter | `RESUMES_BY_STRIPE` |
| Blocks outlive a recovery, in memory or on a relay's disk | They end with the incarnation | `KEEPS_BLOCKS` |
| A reader or a copy turns to a server of another history | Both name their history when they connect | `ANY_SERVER`, `ANY_PARENT` |
| A server beats by itself, or two copies with different cuts pass one heartbeat round for ever | Heartbeats are the root's, are numbered, and are passed on once | `OWN_HEARTBEATS`, `UNNUMBERED_HEARTBEATS` |

The model has three positions with pushes, and two with a copy. Once, it also held for three with a copy (3.5 M states), three with trims (2.4 M), two with trims and a recovery (1.6 M), and two with pushes, a copy and trims (7.5 M).
Those are left out of `spec/check` for their time. A position is a batch of one message there, and it checks no progress.

These holes came from reading the code. They cost time, bytes or privacy, and the model does not show them.

| The hole | The remedy |
| --- | --- |
| The root beats every 50 ms, and `EntrySender` tells of holes only then. So one quiet stripe would hold a merging reader for up to 50 ms, against a target of 20 | Committed epochs advance a stripe too. A head gets holes with each pass of the index, and a subscription that `merges` gets an advance with each tick. Only the sign of life waits for a heartbeat |
| A head that hears the root but cannot fetch passes heartbeats on, and looks idle | An advance also has the index's end. A subscriber that has credit and gains nothing on that leaves, as from a silent server |
| A hash spreads a few stripes badly. With 16 on 8 servers the busiest has about twice its share, against a target of 1.5 | The cut names each stripe's servers. The hash only orders those that stand in |
| Nodes do not know their links' rates, and there is to be no setting | The leader evens out the bytes that servers send |
| Only a segment's writer pushes (`BrokerLane`), and it may be in another zone | A replica in the head's zone pushes |
| A batch that cannot be read stops its whole stripe. Today it stops only readers whose filter its tag may match | While a gathering is stuck on a failed fetch, each distinct part gets its own |
| Runs of one slot are too short to compress. Expanded, a full reader would get [1.04 bytes for each where it gets 0.28](cost-of-readers.md#release-05-under-it) | Frames are compressed, once for all equal parts |
| A member of many topics has a run for nearly every message, so a range for each is work for each message and reader | Equal parts share one frame, so groups of one size must get the same ranges |
| `Balancer` runs in every replay of a shard, so its rule cannot simply change | A new record in format 6 turns a group to the new rule |
| If only wanted slots are rebuilt, sixteen late members scan the log sixteen times | A head gathers all of its slots of each wanted topic |
| Key ranges in answers would show a limited reader the cut | Frames name only a number, and its parts are clipped to its own topics |
| Kafka's partitions are not ranges of slots, and blocks lose the producer's own bytes | Listeners read directly, with their filter of partitions |
| One stripe fills a reader's memory while it waits for another | Credit is for each subscription, and each may always have one frame |
| A publisher's checksum covers neither position, publisher nor sequence | They are mixed into the row's checksum, as `Chunks` does with positions |

## Keys

A key is the 32 bits from which `Tags.hash` is scaled, followed by the slot. So a range of keys is a range of tags' hashes, and index servers can leave out entries for a head with the tags that are already stored.
A batch of several topics has a Bloom filter for a tag, and its entry goes to every head that wants all topics. Two topics may have one hash. They then share a stripe, and directories tell them apart by name.

Ordering by name would make a prefix of rights one range. It lost because a cut would then be a list of names, and no tag would help.

## A block

```
block      history, first position, end position, the part that it covers, directory, rows
directory  for each topic, by key and name: name, its slots that have rows (256 bits), where each of those runs ends (4), whether most came compressed
row        varints: length, position less the block's first, sequence, place
           publisher (8), routing number (4), checksum (4), flags (1), the body as it was published
```

- A *run* is the rows of one topic and slot, by position. A topic's runs lie in the order of their slots, so a range of slots is one range of bytes.
- A row stands alone, at about 25 bytes besides its body. A table of batches would be smaller, but would have to be cut for each reader, and shows others' publishers.
- The flags say that the message is pinned, or was in a batch that could not be expanded. Readers then report it as they do today.
- The head checks each message, and corrects a publisher's wrong checksum under the rule of `MessageSelector.writeChosen`. Copies check too, so a damaged row is not spread.
- A block has at most 1 MiB, or one larger message, and spans fewer than 2³¹ positions. It may end within a batch.
- The head seals when entries have come, and then rests as `ThrottledTask` does: not at all for a few subscribers, and up to 5 ms for many.
- A quiet stretch makes no block. The store notes that its coverage has grown.

## Frames

| Name | From, to | Fields |
| --- | --- | --- |
| `Route` | Reader, any node | Filter, rack. The answer lists parts, each with its servers in order, and the cut's version |
| `Gather` | Head, broker | Number, part, the head's rack. `StopGathering` ends it |
| `PIECE` | Broker, head | Number, segment, first and end offset, `Selections`. A record in that span with no item holds nothing of the part |
| `SubscribePart` | Reader or copy, server | Number, part, from, to, credit, read scope, whether it `merges`, whether it would read directly. A copy adds its cut's version |
| `ROWS` | Server, subscriber | Number, first and end position, codec, a check of these. Then for each range: topic, base position, length. Then the rows |
| `ADVANCE` | Server, subscriber | The last heartbeat's number, the index's end, and pairs of a number and its new end. It uses no credit, and goes in order with `ROWS` |
| `Aside`, `Recall` | Head, reader | Number |
| `Moved` | Server, subscriber | Number, the cut's version. The server goes on sending until the subscriber cancels |

Credit, cancelling and failure use `MoreChunks`, `CancelPull` and `PullFailed` as they are. `NewEpochs` gains the heartbeat's number, which is the leader's term and a count.

A copy gets the same `ROWS` as a reader, and builds its directory while it checks them. So no directory is ever sent. A late reader's frame joins the ranges of several blocks.
The reader checks that the parts of a route hold each of its keys exactly once. A broker needs no cut: it sorts each batch once among the parts that its heads have named.

## The cut

`Cut` is a fact in the view: a version, and for each stripe an id, its first key, and for each zone its servers, with the head first. With no such fact there is one stripe, and no named server.
It has at most 256 stripes. Zones are those of `FeedServers.zone`, and servers are a zone's relays, or its brokers while it has none.

- **Ranking.** A stripe's order is its named servers that are up, and then all others by `Ranking.of` its id. Ids outlast changes of the cut, so one split moves nothing else.
- **Failover.** A subscriber goes to the next server after four silent heartbeats, as `Upstream` does. Any server takes any subscription. If nobody above it answers, it gathers by itself. No commit is needed.
- **The tree.** The server at rank r follows the one at (r − 1) / 4, as in `FeedServers.upstream`. It refuses a copy whose cut is newer than its own, and on a new cut it leaves a parent that is no longer above it. Readers spread over the named servers by a hash of their client.
- **Planning.** Servers tell the leader each second what they gathered and sent, by key, and what they sent for other reasons. Clients report nothing.
  The leader splits the stripe that sends most and gives it to the server that sends least, until none is a quarter above the mean. A split adds no crossing of a link, so it comes first. A stripe gets copies once it cannot be split, or its readers want all of it.
  It joins quiet neighbours, and makes at most one cut in several seconds.

**Reading directly.** A head sends `Aside` to a subscriber that may read everything, has no quota, wants all slots, and overlaps no other client's part there. A copy counts as another client, and never sends it.
The reader turns to `Assembler` once all its heads have said so. Its subscriptions stay open and idle, so that a head sees the next overlap and sends `Recall`, which is for good. If one of them ends, the reader subscribes again.

## What is reused

| Matter | How |
| --- | --- |
| Gathering and rebuilding | An `Assembler`, whose `Filter` gains a range of keys, with `Pushes`, `PushedRecords` and `FetchLane`'s selections. Holes, substitutes, hedges and repairs stay its business. A rebuilding is one with an end |
| Trims | A stream fails with `TRIMMED` as a pull does. The merge first delivers all that every stream has covered, which is `ChunkSource`'s contract. `Subscription` then asks `ResumePoint`, or turns to the archive |
| Floors, losses and borders | Blocks keep hidden messages, as the log does. `Floors`, `AcceptedLosses`, `SiftedSource` and `FirstDeliveries` work above the merge |
| The archive | `ArchiveSource` and `CHUNK` frames stay, since each reader sends its own marks. Servers build no blocks from files |
| Rights | `Filter.denialFor` at the subscription, and `Principal.may` for each name in a directory. Parts are equal only if their `readScope` is too. A limited reader that names no topic gets one part with all keys, so one server gathers the whole log for it, as today |
| Quotas | `Throttle` is charged each frame's bytes, as in `FeedLane`. A subscription with no credit, quota or room on its socket is only a position, and holds no block |
| Memory | Blocks count in `FEED_CACHE`, gatherings in `FEED_READS`, frames in `UNSENT_READS`, and parts in `FILTERS`. The oldest block goes first, whoever still wants it |
| Pacing | A rebuilding far behind fetches on paced connections, like today's replays. The tail and a failover do not. No position is rebuilt twice at once, as in `ChunkCache` |
| Commits and receipts | Unchanged, since the merge gives one rising position |

## The classes

| Fate | Classes |
| --- | --- |
| Stay | `Assembler`, `FetchWindow`, `EntryFollower`, `FetchLane`, `SelectionFrame`, `ArchiveSource`, `ResumePoint`, `Floors`, `AcceptedLosses`, `AssignedSlots`, `Membership`, `Inbox`, `Delays`, `SlowRelays`, `LossProbe` |
| Change, in servers | `Pusher` and `MessageSelector` split once, and `AppendLane` pushes too. `EntrySender`, `TagScan` and `TagTable` take ranges of keys. `EpochFeed` and `Upstream` number heartbeats, in place of the least gap between two. `Feed` hosts the new service. `Balancer` gives ranges |
| Change, in clients | `ReadChunk` becomes an interface, with batches and merged rows behind it, for `Cursor`, `Fanout` and `SharedChunk`. `PlannedSource` chooses between stripes and `Assembler`. `Pushes` takes `PIECE` |
| Go | `ChunkCache`, `CachedPieces`, `InterestTable`, `InterestReporter`, `FeedServers`' tree for each block, and the advice on paths |
| Go to `core.legacy`, for 0.5's clients and an upgrade | The least of `FeedLane`, `Subscriptions`, `Selector` and `Piece`. `Interest` gets a fixed answer. `FeedSubscriber` and `Pull` serve a new client only until the cluster has format 6 |

## Five parts

| Part | Owns | Gives the others |
| --- | --- | --- |
| 1. Formats and pieces | New `protocol.stripe`; `Filter`, `Tags`, `FrameType`; `core.replica`, `core.index`, `Pushes`, `PushedRecords` | `Keys.of(topic, slot)`, `Part`, the frames and `Cut`. `BlockWriter.add(batch, position)` and `seal(end)`, `Block.ranges(part, mayRead)`, `RowReader`. An `Assembler` for a part, which tells its listener of each heartbeat |
| 2. Heads | New `core.stripe.gather`: the store of blocks, gathering, rebuilding, copies, the relay's disk | `Blocks.open(part, from, to, listener)`, which gives a cursor. Its listener hears `onBlock`, `onAdvance(end, indexEnd, heartbeat)` and `onFailure`, only on demand and without gaps |
| 3. Serving | New `core.stripe.serve`: sessions, credit, rights, quotas, shared and compressed frames, `Aside`; `core.relay`, `core.legacy`, `Node` | The service, and `Traffic`: the bytes sent, by key |
| 4. Readers | `client.read` but for part 1's two classes; `Cursor`, `Delivery` | `PartStream`, one subscription that fails over, which copies use too. `StripeSource`, a `ChunkSource` that merges them |
| 5. The cut and groups | New `core.stripe.plan`; `core.group`; the product simulation and the audit | `Routing.of(view)`, with `route(filter, rack, principal)` and `parent(self, stripe)`. The leader's planner |

Part 1 writes the types of `protocol.stripe` first, and parts 2 and 5 their two interfaces, so that all can compile. Each of these steps leaves a whole product.

| Step | What lands | Parts | Needs |
| --- | --- | --- | --- |
| A | Groups hand out ranges. `ReadChunk` is an interface. Heartbeats are numbered, pushes name their filter, and a zone's replica pushes. Each lands alone | 5, 4, 1 | |
| B | Blocks in memory, with failover, rebuilding, rights, quotas and compression, for the filtered readers that subscribe today. The simulation reads through them | All, as one change | A |
| C | The cut, the split at brokers, and the merge of several stripes | 1, 4, 5 | B |
| D | Copies, which take over the whole log from `ChunkCache` | 2, 5 | C |
| E | Every reader begins at its heads, with `Aside` and `Recall`. The old ways go | 3, 4 | C, D |
| F | Blocks on a relay's disk | 2 | B |

B has no cut. Readers choose a server as they do today, and each server is the head of what its subscribers want. One head for everything would be slower than 0.5 until C.
The merge is needed in B already, since a frame's runs are merged too.
The simulation must change cuts at random, kill and cut off heads, and give servers different cuts. Its checker needs nothing new.

## What must be measured first

The first three decide the block's layout, and need only the codec. The loads are those of `bench/readers`.

| Question | Why it is open | If the answer is bad |
| --- | --- | --- |
| What does a member of 1,000 topics cost (`many-topics`)? | At 20,000 a second a block has 100 messages, nearly each a run of its own. The member has about six, in as many ranges, and needs every stripe | Keep stripes few. Then sort blocks by slot first |
| Do compressed frames stay within 1.2 times 0.5's bytes, and what does the head pay (`compressed`, `compressed-members`)? | It expands once, and compresses once for each distinct part. Rows' headers compress badly | Keep a batch that lies in one stripe whole beside its rows, for parts that want all of it |
| What do rows and the merge cost for messages of 100 bytes? | A row has 25 bytes where a batch has 14, and a full reader sorts every message | Send full readers the head's order, at 4 bytes a row |
| Must the application's thread read the socket? | The prototype's did. Here the client's loop does, since the simulator runs loops, and wakes it once for each step of the merge | Let a reader with a client of its own run that loop in `poll` |
| Is one reader as cheap as today (`one`)? | It pays a round trip to be set aside, and its idle subscriptions | Begin directly, and subscribe meanwhile |
| Do Kafka's listeners gain from stripes (`kafka`)? | Each already reads once for all its consumers. A stripe would send it the other listeners' partitions too | They stay direct |
| What does a rebuilding cost with many stripes (`late-members`)? | A replica reads a batch of many keys once for each stripe | Rebuild neighbouring stripes together |
| Does a silent head cost less than 300 ms? | Four heartbeats are 200 ms, and the next server begins with no blocks and no pushes. Only killed processes have been timed | Subscribe at the next after two, and keep whichever answers |

## The cost

A head is one more crossing of a link, and a tick: the prototype's median was [4.7 ms against 1.8](cost-of-readers.md#the-study). A slow broker holds up all of a stripe's topics, and a slow stripe every reader that merges it.
One hot slot cannot be split. Brokers × stripes remains: with 1,000 and 16, and a frame every 5 ms, a broker sends 3,200 a second and a head takes 200,000.
