# Journal

Why Weft is built as it is. Each page takes one question, and has all that was tried for it: the problem, the options with their
numbers, what went wrong, and the choice. Its numbered entries are in the order of the work, so a later one may
overturn an earlier one. Figures and names of classes are of their day, and many figures were taken on a busy machine. The current
ones are in [performance](../docs/performance.md) and [scale](../docs/scale.md). Designs that lost are in
[alternatives](alternatives), as patches that name their commit.

The first working version is commit `8f1126a`, release 0.1 is `2a076a4`, and release 0.2 is `a0de73b`. "The main job" is publishing 1 KiB messages and
reading them back in order. "Kestrel" is the imagined service that Weft is sized for: 40,000 publishers, 4 M messages a second and
300 groups. [Architecture](../docs/architecture.md#words) has the other words.

## The design

| Question | Answer |
| --- | --- |
| [How can ordering scale without losing each publisher's order?](two-levels.md) | Shards restore each publisher's order, and one Raft group gives positions to whole slices |
| [How is the index kept, and how does it reach readers?](epoch-log.md) | Epochs are archived in segments behind pages, and flow down a tree only to the nodes that need them |
| [How are a topic's messages counted exactly, behind the order?](topic-index.md) | In samples beside the shards, with a replay of digests for the positions between |
| [How does the topic index learn what a batch holds?](digests.md) | From a small header that travels with the order, and rows that are stored with the batch and fetched in bulk |
| [What happens to a batch that arrives before an earlier one?](gaps.md) | Its shard holds it within bounds, and its broker parks it, so it holds up nobody else |
| [Where do shards run, and how does another node take one over?](shard-takeover.md) | The root names the heir in the entry that ends the owner. The heir replays from checkpoints that are written a few buckets at a time |
| [How does every node of a large cluster learn of a change?](cluster-view.md) | Along a tree, so that no node's work grows with the cluster |

## Consensus and failures

| Question | Answer |
| --- | --- |
| [Which Raft library?](raft-library.md) | MicroRaft, since it runs in the simulator. It needs corrections |
| [When may a restarted voter vote?](restart-rule.md) | Only after it has caught up, since its disk may be old or empty. A cold start needs every voter |
| [Which process speaks for a seat?](seat-holders.md) | The last that has told every voter. Messages name their process and origin |
| [How does a cold start go on without a dead voter?](start-without.md) | On an operator's word to each waiting process, it counts as an empty disk |
| [How soon should Weft act on a silent or slow node?](failure-detection.md) | Cheap reactions come early, on suspicion. Only the verdict waits for the whole timeout. A node that all voters find slow hands over |
| [How are the leader's remedies kept from feeding each other?](remedies.md) | They come in rounds, which take longer in a large cluster, and share one backoff |
| [How does Weft notice a link that passes pings, but not work?](stalled-work.md) | The node whose work stalls tries the link with a full-sized frame, and reports through a voter |
| [What does a writer do about a slow replica?](slow-replicas.md) | It writes what is overdue to a spare segment too, and leaves a replica that keeps losing |
| [Where does a failover's time go?](failover-phases.md) | To the detection and the backlog in the simulator, and to cold code on busy cores. A lost zone no longer stops the storing |
| [Can one judge of progress replace five?](one-judge.md) | Four share one rule. Their evidence and remedies differ, and the fifth judges links |
| [Can the stall of a new owner, leader or restarted node be warmed away?](cold-code.md) | Not by enough. Preloading, a class archive and a rehearsal were all left out |
| [How does a running cluster change its formats?](upgrades.md) | By one committed switch, once every member runs the new release |
| [What does it take to refuse releases 0.3 and 0.4?](refusing-0.3-and-0.4.md) | A refusal at the greeting, and one command that raises older formats |
| [How does a cluster go on after a loss beyond f?](recovery.md) | By a recovery that names its loss first, or from a backup. Both begin a new history, to which clients are bound |
| [How does a running cluster change its f?](changing-f.md) | Copies follow the wanted f at once. The promise rises last and falls first |
| [When must copies be in two racks?](two-racks.md) | Whenever two racks count, hedges included |
| [How few bytes need cross zones?](publishers-zones.md) | Publishers keep to their rack's brokers, and overflow to the others |

## Storage

| Question | Answer |
| --- | --- |
| [How should a broker write its copies?](disk-writes.md) | Up to 0.3, a file for each segment, with one copy in the page cache. Small appends shared a journal |
| [A file for each segment, or one log for each disk?](segment-files-or-log.md) | The log. Files are nearly as quick, but would need a second path for light loads |
| [How does one log for each disk serve every load?](one-log.md) | A heavy load stays in it. All else moves to a file for each copy. Few writers serve only light loads now |
| [What stalls the main job, and where do its cores go?](stalls.md) | First touches of memory, discards and read-ahead. The cores go to hand-offs between threads |
| [Why does the main job not hold 20 ms for a minute?](disk-and-memory.md) | A virtual disk slows down beside copies in memory, and each of its stalls counts three times. Fewer or other commits do not help |
| [How does a loop make a write durable without waiting?](asynchronous-writes.md) | With io_uring through JNA, and with threads where that is forbidden |
| [What should the loss of one of a broker's disks cost?](several-disks.md) | Its copies and one incarnation |
| [Does the store keep its promises on real file systems?](store-on-real-disks.md) | One loss, fixed: a growing copy whose file was deleted went on counting |
| [How are brokers with uneven links used to the full?](placement.md) | Writers divide their chunks among a few copy sets, by weights that they and the publishers learn from delays |
| [How are copies tracked, checked and repaired?](catalog-and-repair.md) | The root's catalog orders repairs and deletions, and a scrub reads the disk past the cache |
| [How does repair come near the links' limit?](repair-speed.md) | One measured window of requests runs through queued orders, from all holders |
| [How fast may repair, the scrub and replays go?](background-work.md) | As fast as they can without delaying appends and commits, under one budget |
| [One controller for all work that can wait](one-background-budget.md) | One rate follows publishers' delays, against what they are in rests that all nodes take together |
| [What must still work on a full disk?](full-disks.md) | Voting, starting, reading and trimming, in space that a node owns beforehand |
| [Why did a crowd of readers stop the order?](readers-stop-the-order.md) | Shards loaded through a loop that readers could fill. Readers now take turns and share their scans |
| [How are archived messages stored and read?](archive-reads.md) | Sorted by topic within sections of 8 MiB, and merged by servers that keep nothing for a reader |
| [What grows with a cluster of 1,000 nodes?](thousand-nodes.md) | Joins are taken in lots, and new paths get time. The view stays whole, since it costs little |
| [What fills a link among 1,000 brokers?](thousand-brokers.md) | Lanes list the topics, 16 nodes serve the index, and pushes have no limit of readers |
| [How does the log come to use all its disks?](even-disks.md) | The leader steers a light load by each broker's share, and moves closed copies for the rest |
| [Does placement by capacity hold on separate machines?](eight-brokers.md) | It raises the peak to 94% of the links. The tail has another cause |
| [Why do full links carry only 85%?](full-in-one-direction.md) | Slow brokers filled outwards and quick ones inwards. Brokers now say which way they lean |
| [What holds 48 brokers back?](forty-eight-brokers.md) | They carry 4 M a second. Packets, trips in series and starved machines set the tail |
| [Does Kestrel's load hold with real reading?](kestrel-with-readers.md) | Up to half of the links, once whole crowds of readers stay at their heads |
| [What do 500 machines do with this release?](five-hundred-machines.md) | They carry the load, but a lost rack costs seconds |
| [Where does the time go at full size?](where-the-time-goes.md) | Into the brokers' packets. The tail is that of starved machines |
| [What do separate machines say about 0.7?](machines-of-0.7.md) | The runs of 450 brokers and of Kestrel, before and after the changes |
| [Why did faults at the peak last longer on 48 real brokers?](stalls-at-the-peak.md) | Probably for readers that fetched their pushes again. A change of brokers now moves only their share, and a stalled lane closes its credit |
| [Why did a starved client stay behind?](starved-client.md) | It added packets to its own full link: signs of life, new connections, fetches of late pushes and keepalives |
| [What offset does a trimmed batch's retry get?](trimmed-retry-has-no-offset.md) | Its first one, which the root notes before the trim |
| [May a new group read the log when a compacted topic's files fail?](group-misses-tombstone-after-files-fail.md) | Not below a dropped tombstone. It waits |
| [How does a trim know whom it hurts?](one-trim.md) | The indexers store their counts at its position first, and the root notes those of the commits that it passes |
| [What has a group lost in a deleted topic, or behind a floor?](deleted-and-hidden.md) | The index counts on when a name is used again, and a group keeps the floors that it began with |
| [How does a topic outlive the log?](archive.md) | Leased jobs copy it into files of its own, which a paged manifest lists |
| [What may a change of a topic's settings delete?](topic-settings.md) | Only what it asks to. The root applies both Weft's and Kafka's rules |
| [Who decides that a deleted topic was empty?](settled-deletions.md) | The root, once the brokers have drained and the index has counted |
| [What does a compacted file know of its counts?](counts-in-merged-files.md) | Bounds, and which way they err |
| [When may a tombstone go?](safe-compaction.md) | After running time has passed, and no partition has an older value |
| [Which offset has a record after a forced trim?](renumbered-offsets.md) | That of the root's numbering, wherever it is read |
| [How does a log survive the loss of its site?](standby.md) | A second cluster copies its segments and then a cut of its root. A ceiling keeps their positions apart |
| [How does a pair upgrade, bound its loss and make room?](standby-in-0.7.md) | It keeps one format, only the primary's ceiling falls, and a full standby drops what the primary has trimmed |
| [How does a standby catch up?](standby-catching-up.md) | Cuts, segments and replicas overlap, and the primary paces it above what keeps it up. Nearly full links still delay publishers |
| [How does the old primary return after a promotion?](failing-back.md) | It saves its tail to a file, and becomes a new standby that keeps the segments which both have |
| [How does a backup keep what it needs?](backup-holds.md) | By a named hold, which brokers and the archive heed |
| [What if two roots share a bucket?](shared-bucket.md) | Names never repeat, and a root that finds later objects deletes none of its own |
| [What is trimmed of a broker's excess?](excess.md) | What fits nowhere else, or comes faster than it moves |
| [What does a recovery give up in the archive?](losses-as-ranges.md) | The ranges that its plan names |
| [Can a recovery keep what only a topic's file has?](substitutes.md) | Yes: it stores new batches, which fill the holes |
| [What goes on while the object store is away?](store-away.md) | All that does not need it. A node that alone is cut off reads through others |
| [What does a failed disk call prove?](failed-disk-calls.md) | Nothing. Rival copies stay until one has been read back |
| [What should a reader get when a key's last message may be lost?](stale-values.md) | A notice of possible loss, even if it begins at the start, until it accepts that or the keys are written again |
| [How can floors and partitions leave a compacted key one history?](one-history.md) | A cleaning flags what another partition replaces, floors reach only as far as it has come, and what a reader passes over comes from files |

## Publishing

| Question | Answer |
| --- | --- |
| [How do publishers share brokers near and beyond capacity?](flow-control.md) | One signal, the time to store a batch, steers windows, the choice of broker and resends |
| [Who decides that a publisher may send?](credit.md) | Its broker, by credit that is given ahead while ample and by call under pressure, so no upload is refused for lack of room |
| [How is one user held to a rate in the whole cluster?](quotas.md) | The root's leader divides it among the nodes by demand, and keeps a balance. Lanes, feed servers and listeners hold the user to their shares |
| [How does a program without a client publish and read?](http.md) | Over HTTP, through a client inside the node. An idempotency key is a temporary name |
| [What happens to frames when a node is short of memory?](frames-take-turns.md) | They wait in order and run to their end. Only a peer that stands still or trickles is closed |
| [What may a refusal or a restart cost a publisher?](refusals-and-resuming.md) | Only the refused message. A resumed load checks that its input is the same |
| [How is a compare-and-set checked without the root?](conditions.md) | In the key's shard, from soft state. A failed condition fails for good, so no call is remembered |
| [How do transactions fit one gap-free order?](transactions.md) | Batches are stored at once, and get their positions at the commit. Segments are pinned meanwhile |
| [What becomes of bytes that never got a position?](dead-bytes.md) | Slices say how many bytes they order, and only those count. Brokers write wasteful copies again without the others |
| [Where does an abort leave a reader?](reader-in-transactions.md) | At its last commit, before any other call is answered |
| [How do Kafka's transactions fit that?](kafka-transactions.md) | The transactor's shard has all state, each partition is a stream, and a request acts under what its connection was told |
| [What is a Kafka producer told when its transaction cannot go on?](kafka-transaction-errors.md) | "Fenced" only where Kafka says so. Rebalances and deletions abort nothing |
| [How are their late requests stopped, if no timely one is refused?](kafka-late-requests.md) | By the ages of connections, and by checking a batch against the one that was meant |
| [How is an open safe to repeat?](identity-leases.md) | The shard stores its nonce, and the expiry that it promised |
| [How does silence count when a shard moves?](idle-marks.md) | Each owner records it for those that it has never heard from |
| [How do publishers and members live behind HTTP?](http-groups-and-publishers.md) | A session is the shard's identity, so no node keeps it. A member is a Java reader in the node that streams to it |
| [How thin can a client for Python or Node.js be?](thin-clients.md) | It speaks HTTP, and stays with one node. The node sends a member a second's work |
| [How do HTTP's users share a full cluster?](http-users-shares.md) | Each has the same window of batches under way |

## Speed

| Question | Answer |
| --- | --- |
| [What limits the main job?](main-job.md) | On one shared disk, that disk's queue sets the p99, so few brokers write. On tmpfs, the kernel's copies set the rate |
| [How long should a broker keep the files that a trim frees?](freed-files.md) | For a second, until the log made it needless. Extents are kept while any is reused |
| [What does one acknowledgement cost, in time and in cores?](commit-latency.md) | Mostly wake-ups and rounds. So shards run on the leader's thread, rounds are paced, and a light load uses few writers |
| [Where does a light load's acknowledgement wait?](light-load.md) | For discards after a peak, and for writes that started before frames left. The rest is two syncs and ten cold threads |
| [What does a batch cost the client and the broker?](small-batches.md) | Mostly cache misses, with no single hot spot |
| [How many packets and wake-ups may a batch cost its publisher?](publishers-packets.md) | Small batches of a turn share a frame, and a steady crowd neither asks for credit nor pings |
| [How much can one shard order?](shard-speed.md) | Between two and three million batches a second, limited by cache misses. The aim of five million is missed |
| [What do single messages cost the root, the links and the collector?](single-messages.md) | Half as much once slices are packed. Beyond a rate they bypass the leader, and a small heap keeps pauses short |
| [How does ordering stay cheap with 48 brokers and single messages?](ordering-rounds.md) | Its rounds slow down as the cluster grows, and index servers fetch slices further ahead |
| [What do nodes allocate?](allocation.md) | Little, since slices and epochs are encoded once and passed on as bytes |
| [How does a cluster restart under a crowd of clients?](reconnecting-crowd.md) | Nodes shake hands apart from clients, work for clients that have left is dropped, and sessions are resumed |
| [How do bytes cross sockets with few copies?](transport.md) | On Netty, with a loop and a frame decoder of our own |
| [Why did the same build peak at 500,000 one day and a million the next?](size-of-the-files.md) | The test disk halves once the files pass about 5 GB. Every system now gets the same size |
| [What does one loop for a lane gain?](one-loop-for-a-lane.md) | A fifth of the cores and 7% of the median, which is short of the targets. Rounds in step and less background work gained nothing |
| [What is left to save on a crowd's single messages?](crowds-of-small-batches.md) | Little in each batch. Spaced turns saved an eighth of the cores and gained no rate, so they were taken back. Both targets are missed |
| [Why did a crowd collapse one lane, and how many lanes should a broker have?](lanes-for-a-crowd.md) | A batch waited for five long turns. A lane now serves its peers within a turn, and more lanes open for a crowd |
| [Where does the time of one publish go?](where-a-publish-waits.md) | Over half is two syncs on a busy disk, and a quarter waits for rounds. Slow writes and the collector make the tail |
| [What stalls single messages, and do smaller files help?](stalls-of-single-messages.md) | The disk, the leader and the collector in turn, made longer by busy lanes. The files hold a second of the load beyond the retention, and smaller ones did not help |
| [What was left to gain on the main job in 0.7?](main-job-in-0.7.md) | A sixth of a busy broker's frames. A second lane lengthens the tail of single messages |
| [Did 0.6 meet its targets for writing?](final-figures-of-0.6.md) | No. It carries 700,000/s on fewer cores than 0.5 and BookKeeper, but not within 20 ms |
| [What would a redesign of the write path gain?](write-path-bounds.md) | A fifth of the cores, from one loop for a lane. No quick change raised the rate that holds 20 ms |

## Reading

| Question | Answer |
| --- | --- |
| [How does a reader put the order back together quickly?](reading-the-log.md) | It fetches ranges from the brokers, which push the tail ahead of its order, and it leaves slow sources |
| [How are hundreds of groups and filtered readers served?](filtered-reads.md) | Tags in the index and filters on the replicas, with subscriptions or relays where many clients want the same bytes |
| [Where does a reader go that loses ground?](losing-ground.md) | To a server that has room, by what the readers of full ones got. One adviser moves the excess |
| [Which ways to read are worth keeping?](ways-to-read.md) | Direct reads and subscriptions. A frame costs far more than its bytes, so subscribers take turns |
| [What do 300 groups cost a cluster?](what-readers-cost.md) | Packets and wake-ups. Filtered readers share index servers and their scans, and pushes wait for company |
| [Why did thirty late groups stop all the others?](catching-up.md) | Replays get their own connections and half of the disk loops, and short reads bring in their neighbours |
| [How do a group's members share keys and skip nothing?](groups.md) | By 256 slots with fenced commits, kept in a shard. Lag counts the group's own messages |
| [How does a commit say which work is done?](receipts.md) | By a receipt that names the pass. A call that could mean two things is refused |
| [Who knows which losses a reader has accepted?](accepted-losses.md) | Each slot's position, which a group commits with its marks |
| [Where does a reset to the start lead?](pending-resets.md) | The next member works that out for its own topics |
| [What does a delivered byte cost in 0.5?](cost-of-readers.md) | Several times what TCP takes, since work is done for each reader that could be done once |
| [What does a frame cost a subscribed client?](cost-of-a-frame.md) | Mostly wake-ups, so the thread that polls runs the loop while it waits |
| [Why do late readers lose ground?](late-readers.md) | Their budget yields to any delay, charges what is scanned, and judges the bytes' age |
| [Why did late readers lose ground?](late-readers.md) | Their budget yielded to any delay, charged what was scanned, and judged the bytes' age |
| [What does it cost to split a batch among heads?](splitting-batches.md) | A third to a thirteenth of what it did, since rows are read and messages checked once |
| [Why did one broker send nearly all that readers took?](spreading-readers.md) | A light load gathered on it. What readers take now counts in its weight |
| [How do hundreds of groups follow the log for the cost of its bytes?](stripes.md) | Heads gather it once into blocks, and readers with equal filters share their frames. Sorting the blocks lost |
| [Where does the time of hundreds of groups go?](where-reading-time-goes.md) | Mostly to waking readers. An empty frame costs three quarters of a full one, and the targets for cost are missed |

## Kafka's clients

| Question | Answer |
| --- | --- |
| [Where are topics kept, and how does everyone learn of a change in time?](root-topics.md) | In the root. Each change takes effect at a position, and an empty epoch marks it |
| [How do Kafka's producers keep their order across listeners?](kafka-producers.md) | Each is a named publisher, which the next listener fences. A retry that may have been forgotten is refused |
| [How are Kafka's compressed batches kept?](compressed-batches.md) | With zstd, behind a preamble that old readers pass over. Consumers get the producer's codec |
| [How are Kafka's producers held back under overload?](kafka-overload.md) | By not being read, in a fair queue that stays two seconds ahead of the cluster, and by throttling |
| [How is a partition served from one log?](kafka-partitions.md) | As a view over shared scans |
| [What limits Kafka's clients at the peak?](kafka-peak.md) | Fetches that waited for the index, while their scans stood still |
| [What else wakes a reader, and can it stop?](fewer-wake-ups-for-readers.md) | Echoes and commits, which now mostly ride with frames. The targets for cost are still missed |
| [What do six groups of Kafka's consumers cost?](kafka-consumers.md) | Mostly the number of fetches. They share batches and questions, and the target is missed |
| [How do Kafka's offsets become dense and exact?](dense-offsets.md) | The listener looks up one place in the topic index, and counts what it reads from there |
| [Which slots does a member get?](ranges-of-slots.md) | As few move as before, in fewer ranges, and a join undoes the last leave |
| [What gets a stuck group going again?](stuck-groups.md) | A hung member is dropped like a silent one, but only for another that polls. Deliveries are counted before they happen |
| [How do Kafka's groups work without a lasting coordinator?](kafka-groups.md) | On named offsets, under a fence that only rises |
| [How is a held Kafka admin call told from a timely one?](kafka-late-changes.md) | By what was done to its topic while its connection was silent |
| [What should Kafka's clients be told?](kafka-settings-and-errors.md) | Only settings that hold, and errors on which they really act |

## Running it

| Question | Answer |
| --- | --- |
| [Which settings may one node decide, and within what bounds?](cluster-settings.md) | None that deletes, keeps or refuses. Those belong to the cluster |
| [How does a node stay within its memory?](memory.md) | One budget, cut into shares whose users wait or are refused |
| [What bounds each queue and table?](bounds.md) | Each has a limit, and a stated behaviour at it |
| [How is access given and ended?](security.md) | By TLS, and by hashes of tokens and revoked keys that the root keeps |
| [How is a cluster watched?](monitoring.md) | Over HTTP on each node's one port. "Ready" is proven by a commit |
| [Which old releases are still spoken to?](old-releases.md) | Only the last one. Older clusters are stopped, and raised by their first leader |
| [How does an operator find the slow node?](slow-stages.md) | Nodes report the timers that only they are to blame for, and the leader compares them |
| [How does each pod get only its own key?](kubernetes.md) | One StatefulSet mounts single files of one secret, by the pod's index |
| [How is a node built and started?](launcher.md) | By a script that keeps each build apart from running nodes |

## Testing and measuring

| Question | Answer |
| --- | --- |
| [How are the promises tested?](fault-tests.md) | By a seeded simulator of the production classes, faults on real processes, fuzzing and an audit that shares no code |
| [What did reading the code and trying awkward input find?](reviews.md) | Faults that no random test had met |
| [How many times does the code declare?](time-constants.md) | About 400. Those that many parts share have one home |
| [Does release 0.4 keep its promises?](final-check-0.4.md) | Each promise with its check and verdict, every run, and what is not checked |
| [Does release 0.5?](final-check-0.5.md) | Each check with its commit and verdict, every failure, and what the fixes cost |
| [Does release 0.6?](final-check-0.6.md) | Each check with its commit and verdict, and every failure |
| [How is speed measured without flattering it?](benchmark.md) | Open loop, with every byte checked, and one generator for Weft and its peers |
| [How are all features tested together?](product-simulation.md) | By one seeded simulation with operators' commands, and one rule for every reader |
| [What became of the faults in the project's own records?](records.md) | A verdict on each of 82 |
| [What were the figures for scale before 0.6?](scale-of-0.4.md) | 3.2 M messages a second on 48 brokers, with each byte read once |
| [Which runs gave the figures of release 0.4?](runs-of-0.4.md) | Each run, with 0.3 and BookKeeper beside it |
| [What breaks on hundreds of machines?](many-machines.md) | Uneven brokers, cold code, resends after a failure, and nodes that crowd the root |
| [Do readers and groups keep their promises in 0.6?](check-of-readers-0.6.md) | The reproductions' verdicts, a record of clients under faults, and a seed that failed |
| [Do the standby, Kafka's transactions and the HTTP clients?](check-of-standby-0.6.md) | Records of clients through switches, promotions and faults, and what they found |
| [Do the late fixes of 0.6 hold?](check-of-late-fixes-0.6.md) | Long transactions under retention, pairs with TLS and with f = 2, and what was still wrong |
| [Which tests did release 0.6 replace?](replaced-tests-0.6.md) | Each with its reason, and a verdict from someone who did not write it |
| [What do the fixes of release 0.7 cost?](cost-of-0.7.md) | Nothing measurable for the main job. It also lists the seeded tests that timing moves |
| [Which tests did release 0.7 replace?](replaced-tests-0.7.md) | The same |

## Bugs

[The list of bugs](bugs/README.md) has the open ones, and the fixed ones by subject. [Tests that ask less](tests-asking-less.md) than they did have a page too, and [leads](leads/) has the verdict on each suspicion.

## Entries by number

Comments, patches and other entries name an entry by its number. [This table](numbers.md) gives its place.
