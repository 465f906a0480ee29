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
| [How does a cold start go on without a dead voter?](start-without.md) | On an operator's word to each waiting process, it counts as an empty disk |
| [How soon should Weft act on a silent or slow node?](failure-detection.md) | Cheap reactions come early, on suspicion. Only the verdict waits for the whole timeout. A node that all voters find slow hands over |
| [What does a writer do about a slow replica?](slow-replicas.md) | It writes what is overdue to a spare segment too, and leaves a replica that keeps losing |
| [Can the stall of a new owner, leader or restarted node be warmed away?](cold-code.md) | Not by enough. Preloading, a class archive and a rehearsal were all left out |
| [How does a running cluster change its formats?](upgrades.md) | By one committed switch, once every member runs the new release |
| [How does a cluster go on after a loss beyond f?](recovery.md) | By a recovery that names its loss first, or from a backup. Both begin a new history, to which clients are bound |

## Storage

| Question | Answer |
| --- | --- |
| [How should a broker write its copies?](disk-writes.md) | Up to 0.3, a file for each segment, with one copy in the page cache. Small appends shared a journal |
| [A file for each segment, or one log for each disk?](segment-files-or-log.md) | The log. Files are nearly as quick, but would need a second path for light loads |
| [How does one log for each disk serve every load?](one-log.md) | A heavy load stays in it. All else moves to a file for each copy. Few writers serve only light loads now |
| [How does a loop make a write durable without waiting?](asynchronous-writes.md) | With io_uring through JNA, and with threads where that is forbidden |
| [What should the loss of one of a broker's disks cost?](several-disks.md) | Its copies and one incarnation |
| [Does the store keep its promises on real file systems?](store-on-real-disks.md) | One loss, fixed: a growing copy whose file was deleted went on counting |
| [How are brokers with uneven links used to the full?](placement.md) | Writers divide their chunks among a few copy sets, by weights that they and the publishers learn from delays |
| [How are copies tracked, checked and repaired?](catalog-and-repair.md) | The root's catalog orders repairs and deletions, and a scrub reads the disk past the cache |
| [How fast may repair, the scrub and replays go?](background-work.md) | As fast as they can without delaying appends and commits, under one budget |
| [What must still work on a full disk?](full-disks.md) | Voting, starting, reading and trimming, in space that a node owns beforehand |
| [Why did a crowd of readers stop the order?](readers-stop-the-order.md) | Shards loaded through a loop that readers could fill. Readers now take turns and share their scans |
| [How are archived messages stored and read?](archive-reads.md) | Sorted by topic within sections of 8 MiB, and merged by servers that keep nothing for a reader |
| [How does the log come to use all its disks?](even-disks.md) | The leader steers a light load by each broker's share, and moves closed copies for the rest |
| [Does placement by capacity hold on separate machines?](eight-brokers.md) | It raises the peak to 94% of the links. The tail has another cause |
| [What holds 48 brokers back?](forty-eight-brokers.md) | They carry 4 M a second. Packets, trips in series and starved machines set the tail |
| [What offset does a trimmed batch's retry get?](trimmed-retry-has-no-offset.md) | Its first one, which the root notes before the trim |
| [May a new group read the log when a compacted topic's files fail?](group-misses-tombstone-after-files-fail.md) | Not below a dropped tombstone. It waits |
| [How does a trim know whom it hurts?](one-trim.md) | The indexers store their counts at its position first, and the root notes those of the commits that it passes |
| [What has a group lost in a deleted topic, or behind a floor?](deleted-and-hidden.md) | The index counts on when a name is used again, and a group keeps the floors that it began with |
| [How does a topic outlive the log?](archive.md) | Leased jobs copy it into files of its own, which a paged manifest lists |

## Publishing

| Question | Answer |
| --- | --- |
| [How do publishers share brokers near and beyond capacity?](flow-control.md) | One signal, the time to store a batch, steers windows, the choice of broker and resends |
| [Who decides that a publisher may send?](credit.md) | Its broker, by credit that is given ahead while ample and by call under pressure, so no upload is refused for lack of room |
| [What happens to frames when a node is short of memory?](frames-take-turns.md) | They wait in order and run to their end. Only a peer that stands still or trickles is closed |
| [What may a refusal or a restart cost a publisher?](refusals-and-resuming.md) | Only the refused message. A resumed load checks that its input is the same |

## Speed

| Question | Answer |
| --- | --- |
| [What limits the main job?](main-job.md) | On one shared disk, that disk's queue sets the p99, so few brokers write. On tmpfs, the kernel's copies set the rate |
| [How long should a broker keep the files that a trim frees?](freed-files.md) | For a second, until the log made it needless. Extents are kept while any is reused |
| [What does one acknowledgement cost, in time and in cores?](commit-latency.md) | Mostly wake-ups and rounds. So shards run on the leader's thread, rounds are paced, and a light load uses few writers |
| [What does a batch cost the client and the broker?](small-batches.md) | Mostly cache misses, with no single hot spot |
| [How much can one shard order?](shard-speed.md) | Between two and three million batches a second, limited by cache misses. The aim of five million is missed |
| [What do single messages cost the root, the links and the collector?](single-messages.md) | Half as much once slices are packed. Beyond a rate they bypass the leader, and a small heap keeps pauses short |
| [What do nodes allocate?](allocation.md) | Little, since slices and epochs are encoded once and passed on as bytes |
| [How do bytes cross sockets with few copies?](transport.md) | On Netty, with a loop and a frame decoder of our own |

## Reading

| Question | Answer |
| --- | --- |
| [How does a reader put the order back together quickly?](reading-the-log.md) | It fetches ranges from the brokers, which push the tail ahead of its order, and it leaves slow sources |
| [How are hundreds of groups and filtered readers served?](filtered-reads.md) | Tags in the index and filters on the replicas, with subscriptions or relays where many clients want the same bytes |
| [Which ways to read are worth keeping?](ways-to-read.md) | Direct reads and subscriptions. A frame costs far more than its bytes, so subscribers take turns |
| [How do a group's members share keys and skip nothing?](groups.md) | By 256 slots with fenced commits, kept in a shard. Lag counts the group's own messages |
| [How does a commit say which work is done?](receipts.md) | By a receipt that names the pass. A call that could mean two things is refused |

## Kafka's clients

| Question | Answer |
| --- | --- |
| [Where are topics kept, and how does everyone learn of a change in time?](root-topics.md) | In the root. Each change takes effect at a position, and an empty epoch marks it |
| [How do Kafka's producers keep their order across listeners?](kafka-producers.md) | Each is a named publisher, which the next listener fences. A retry that may have been forgotten is refused |
| [How are Kafka's compressed batches kept?](compressed-batches.md) | With zstd, behind a preamble that old readers pass over. Consumers get the producer's codec |
| [How are Kafka's producers held back under overload?](kafka-overload.md) | By not being read, in a fair queue that stays two seconds ahead of the cluster, and by throttling |
| [How is a partition served from one log?](kafka-partitions.md) | As a view over shared scans |
| [How do Kafka's offsets become dense and exact?](dense-offsets.md) | The listener looks up one place in the topic index, and counts what it reads from there |
| [How do Kafka's groups work without a lasting coordinator?](kafka-groups.md) | On named offsets, under a fence that only rises |
| [What should Kafka's clients be told?](kafka-settings-and-errors.md) | Only settings that hold, and errors on which they really act |

## Running it

| Question | Answer |
| --- | --- |
| [Which settings may one node decide, and within what bounds?](cluster-settings.md) | None that deletes, keeps or refuses. Those belong to the cluster |
| [How does a node stay within its memory?](memory.md) | One budget, cut into shares whose users wait or are refused |
| [How is access given and ended?](security.md) | By TLS, and by hashes of tokens and revoked keys that the root keeps |
| [How is a cluster watched?](monitoring.md) | Over HTTP on each node's one port. "Ready" is proven by a commit |
| [Which old releases are still spoken to?](old-releases.md) | Only the last one. Older clusters are stopped, and raised by their first leader |
| [How is a node built and started?](launcher.md) | By a script that keeps each build apart from running nodes |

## Testing and measuring

| Question | Answer |
| --- | --- |
| [How are the promises tested?](fault-tests.md) | By a seeded simulator of the production classes, faults on real processes, fuzzing and an audit that shares no code |
| [What did reading the code and trying awkward input find?](reviews.md) | Faults that no random test had met |
| [How is speed measured without flattering it?](benchmark.md) | Open loop, with every byte checked, and one generator for Weft and its peers |
| [What breaks on hundreds of machines?](many-machines.md) | Uneven brokers, cold code, resends after a failure, and nodes that crowd the root |

## Bugs

Each file says who found the bug, how it showed, its cause, its fix, its test and what the fix cost.

### Open, in whole or in part

| Id | What happened |
| --- | --- |
| [absent-node-keeps-replaced-keys-good](absent-node-keeps-replaced-keys-good.md) | After a restore, one absent node kept the others' replaced keys good |
| [clients-kafka-producers-use-up-names](clients-kafka-producers-use-up-names.md) | Kafka producers that had gone used up the names that Weft's own publishers need |
| [clients3-kafkajs-equal-sends-lost-at-restart](clients3-kafkajs-equal-sends-lost-at-restart.md) | An idempotent kafkajs lost an acknowledged record after a restart, if its records were equal |
| [clients5-librdkafka-one-in-flight-reordered](clients5-librdkafka-one-in-flight-reordered.md) | librdkafka with `max.in.flight=1` gets a record stored after later ones when a listener pauses |
| [fix22-restore-on-new-host-revokes-voters-key](fix22-restore-on-new-host-revokes-voters-key.md) | A restore with one node on a new host revoked a key that another node had |
| [forgotten-leader-of-replaced-voters](forgotten-leader-of-replaced-voters.md) | After a rollback with clocks behind, nodes can look for a forgotten leader for good |
| [interop-checks-fail-now-and-then](interop-checks-fail-now-and-then.md) | Two checks with other people's Kafka clients each failed once |
| [kafkajs-stays-at-hung-home](kafkajs-stays-at-hung-home.md) | kafkajs stays at a home that hangs |
| [kleads-held-request-lands-after-later-record](kleads-held-request-lands-after-later-record.md) | Without idempotence, a request that the network held landed after a later record |

### Not reproduced

| Id | What happened |
| --- | --- |
| [fix26-sealed-copies-differ](fix26-sealed-copies-differ.md) | Sealed copies of a segment differed between nodes |
| [key-sharing-violation-unexplained](key-sharing-violation-unexplained.md) | One overloaded run of groups that share keys reported a broken promise, and its record was lost |
| [leads-restore-revokes-shared-key](leads-restore-revokes-shared-key.md) | A restore was suspected of revoking a shared key that an absent node still needs |
| [leads-seek-after-trim-keeps-position-past-end](leads-seek-after-trim-keeps-position-past-end.md) | The seek that follows a trim was suspected of keeping a position past the end of the log |

### Fixed

| Id | What happened |
| --- | --- |
| [admin-commands-without-the-right](admin-commands-without-the-right.md) | Three `weft admin` commands ran without the admin right |
| [admin-dropped-role-never-repaired](admin-dropped-role-never-repaired.md) | A node that came back without its role was never made up for |
| [admin-old-folder-serves-another-logs-messages](admin-old-folder-serves-another-logs-messages.md) | A broker's folder from an earlier cluster with the same `cluster.id` was adopted, and its messages were served |
| [admin-old-voter-folder-erases-the-log](admin-old-voter-folder-erases-the-log.md) | One voter's folder from an earlier cluster overwrote the root's log of the other two |
| [admin-one-brokers-file-sets-retention](admin-one-brokers-file-sets-retention.md) | In a new cluster, the file of the first broker to start decided for all |
| [admin-one-brokers-limit-overshot](admin-one-brokers-limit-overshot.md) | One broker's own `retention.bytes` was passed five times over, and then the whole log was trimmed |
| [admin-ready-without-machines](admin-ready-without-machines.md) | Status said ready while the brokers that were up shared a machine |
| [admin-resume-refused-after-split-batch](admin-resume-refused-after-split-batch.md) | publish --resume refused the same input if the run had ended within a split batch |
| [admin-retention-clock-runs-while-off](admin-retention-clock-runs-while-off.md) | Messages aged while `retention.time` was off |
| [admin-second-process-takes-leaders-seat](admin-second-process-takes-leaders-seat.md) | A second process with the leader's id voted as the leader, and acknowledged messages were lost |
| [admin-shared-address-hangs-clients](admin-shared-address-hangs-clients.md) | A node that advertised another's address was let in, and clients then hung |
| [admin-small-command-faults](admin-small-command-faults.md) | Output to a full disk exited with 0, a standby never ended, and a wrong cluster.id stopped no node |
| [admin-stale-admin-command-deletes](admin-stale-admin-command-deletes.md) | An admin's command that had succeeded took effect again later, undid a newer one, and deleted the log |
| [admin-too-few-seeds](admin-too-few-seeds.md) | Fewer than 2f+1 seeds were accepted, and acknowledged messages were then lost within f |
| [audit-excuses-untold-trims](audit-excuses-untold-trims.md) | The audit excuses most untold trims, and a test lost its assertion for deleted topics |
| [audit-repair-starves](audit-repair-starves.md) | On a starved machine repair crawled, so f was not restored |
| [backup-kafka-producer-not-fenced-by-second-restore](backup-kafka-producer-not-fenced-by-second-restore.md) | An idempotent Kafka producer carried on after the restore of a backup of an earlier history |
| [backup-lag-counts-given-up-messages](backup-lag-counts-given-up-messages.md) | After a recovery, a group's lag counted the messages that were given up, and was called exact |
| [backup-malformed-during-upgrade](backup-malformed-during-upgrade.md) | A backup failed with "malformed frame" while a node of 0.1 led the root |
| [backup-recovery-plan-from-a-stale-spare](backup-recovery-plan-from-a-stale-spare.md) | A recovery's plan came from the old log of a node that was no longer a voter |
| [backup-repeated-backup-keeps-damage](backup-repeated-backup-keeps-damage.md) | A repeated backup succeeded over a damaged file, and could not be restored |
| [backup-restore-from-two-runs-splits-the-log](backup-restore-from-two-runs-splits-the-log.md) | Voters that were restored from two runs of one backup formed one cluster with two logs |
| [backup-restore-never-starts-after-voters-moved](backup-restore-never-starts-after-voters-moved.md) | A restored cluster never elected a leader if two of its voters were not seeds |
| [backup-rollback-refusal-wears-off](backup-rollback-refusal-wears-off.md) | A broker's refusal after a rollback of the voters wore off, and positions were given out again |
| [badly-connected-witnesses-fell-healthy-nodes](badly-connected-witnesses-fell-healthy-nodes.md) | Two badly connected nodes had healthy ones declared dead, again and again |
| [body-check-outside-the-budget](body-check-outside-the-budget.md) | Each lane's check of a compressed batch took up to 32 MiB outside the memory budget |
| [clients-batch-default-timestamp](clients-batch-default-timestamp.md) | In a MessageBatch, the default timestamp was the one given to the first message |
| [clients-close-commits-unhandled](clients-close-commits-unhandled.md) | With the manual's listener, an exception in the loop committed past messages that were never handled |
| [clients-example-dead-after-outage](clients-example-dead-after-outage.md) | The dispatch example took no event after an outage of a minute |
| [clients-java-delete-erases-live-kafka-group](clients-java-delete-erases-live-kafka-group.md) | `weft.groups().delete` erased the offsets of a Kafka group that had running members |
| [clients-kafka-key-split-between-members](clients-kafka-key-split-between-members.md) | One key from a librdkafka producer went to two members of a key-sharing group |
| [clients-kafka-topic-table-full-early](clients-kafka-topic-table-full-early.md) | Kafka's table of topics was full at about 7,000 long names, and the client was told of a timeout |
| [clients-kafkajs-send-loses-records](clients-kafkajs-send-loses-records.md) | kafkajs lost records of a successful send() when a listener died |
| [clients-read-shared-never-commits](clients-read-shared-never-commits.md) | `weft read --group --shared` did not commit a backlog that it took over |
| [clients-small-faults](clients-small-faults.md) | Three small faults of the client |
| [clients-weft-reader-hides-kafka-group](clients-weft-reader-hides-kafka-group.md) | One of Weft's readers under a Kafka group's name made its lag false, and let a reset succeed that moved nothing |
| [clients2-flipped-length-hangs-reader](clients2-flipped-length-hangs-reader.md) | One flipped bit in a frame's length hung a reader, with no error |
| [clients2-refused-batch-drops-others-acks0](clients2-refused-batch-drops-others-acks0.md) | One producer's refused batch dropped other producers' records with acks=0 |
| [clients2-retention-stops-under-load](clients2-retention-stops-under-load.md) | Under a steady load, retention stopped once the cluster had a Kafka topic |
| [clients2-slow-trim-fails-then-lands](clients2-slow-trim-fails-then-lands.md) | An admin's trim failed on a healthy cluster, and deleted the messages later |
| [clients2-trim-of-02-forgotten](clients2-trim-of-02-forgotten.md) | What release 0.2 had trimmed was still forgotten after the upgrade |
| [clients2-trim-untold-beyond-summaries](clients2-trim-untold-beyond-summaries.md) | Beyond the root's room for summaries, Kafka's consumers passed trimmed records untold |
| [clients3-kafkajs-send-after-failed-send-dropped](clients3-kafkajs-send-after-failed-send-dropped.md) | A new send of an idempotent kafkajs was dropped, if its last one had failed and had equal records |
| [clients3-routing-no-longer-gives-partition](clients3-routing-no-longer-gives-partition.md) | A copy with a Kafka record's routing number can land in another partition |
| [clients4-empty-batch-ends-kafka-python](clients4-empty-batch-ends-kafka-python.md) | The listener's empty batch ends the consumers of kafka-python 2.0.2 |
| [clients4-finished-workers-leave-messages-unread](clients4-finished-workers-leave-messages-unread.md) | All workers of a batch job finished, and some messages had been handed to none |
| [clients4-first-latest-offset-too-high-sarama-replays](clients4-first-latest-offset-too-high-sarama-replays.md) | A topic's first latest offsets were too high, and then fell |
| [clients4-librdkafka-time-search-skips-to-end](clients4-librdkafka-time-search-skips-to-end.md) | A librdkafka consumer that started at a time started at the end, if the search was slow |
| [clients4-python-clients-cannot-log-in](clients4-python-clients-cannot-log-in.md) | aiokafka and kafka-python 2.0.2 could not log in with a token |
| [clients5-migrated-group-shown-empty](clients5-migrated-group-shown-empty.md) | Kafka's tools showed Weft's readers as an empty group, if its name had just been a Kafka group's |
| [clients5-seek-to-last-commit-ignored](clients5-seek-to-last-commit-ignored.md) | A seek back to the last commit was ignored if `position()` had just returned that number |
| [close-still-commits-unhandled](close-still-commits-unhandled.md) | A listener's commit in `close()` could still pass messages that were not handled |
| [closed-sockets-counted-twice](closed-sockets-counted-twice.md) | A flood of refused clients let some more in than the node had files to spare for |
| [cluster-up-before-voters-vote](cluster-up-before-voters-vote.md) | `weft cluster up` returned before the cluster could survive a failure |
| [commit-with-epoch-0-skips-after-recovery](commit-with-epoch-0-skips-after-recovery.md) | After a recovery or a restore, a Kafka commit with the leader epoch 0 made its group skip |
| [core-failed-publish-drops-or-blanks-others](core-failed-publish-drops-or-blanks-others.md) | An error while a batch was built damaged or dropped other messages |
| [core-idle-publishers-refused-as-too-many](core-idle-publishers-refused-as-too-many.md) | Idle publishers lost messages as "too many publishers", below the limit |
| [core-refused-topics-take-good-messages](core-refused-topics-take-good-messages.md) | Messages that were refused for their topics took the publisher's good ones with them |
| [core-reshard-locks-everyone-out](core-reshard-locks-everyone-out.md) | `weft admin reshard 256` shut every client out of a small cluster, and could not be undone |
| [core-slow-link-publisher-loses-message](core-slow-link-publisher-loses-message.md) | A publisher on a thin link resent until its message was lost |
| [core-slow-link-reader-never-passes-batch](core-slow-link-reader-never-passes-batch.md) | A reader on a thin link never got past one large batch |
| [core-slow-link-repair-never-ends](core-slow-link-repair-never-ends.md) | Repair of a large batch over a slow link began again for ever |
| [core2-deleted-files-bar-next-start](core2-deleted-files-bar-next-start.md) | A broker whose files were deleted while it ran refused its own folder at the next start |
| [core2-leader-with-hung-disk-runs-out-of-memory](core2-leader-with-hung-disk-runs-out-of-memory.md) | A leader whose root disk hung kept the lead and ran out of memory |
| [core2-one-bad-spare-blocks-replacement](core2-one-bad-spare-blocks-replacement.md) | One spare with a full disk blocked every replacement of a voter |
| [core2-voter-with-hung-disk-counts](core2-voter-with-hung-disk-counts.md) | A voter whose disk hung counted as present for ever |
| [core3-bad-block-in-root-log-keeps-node-down](core3-bad-block-in-root-log-keeps-node-down.md) | One unreadable block in a voter's root log keeps the node down, and after a full stop the whole cluster |
| [core3-hung-disk-leaks-descriptors](core3-hung-disk-leaks-descriptors.md) | While a broker's disk hung, readiness probes used up its files, and the whole node stopped |
| [core3-ready-while-needed-disk-hangs](core3-ready-while-needed-disk-hangs.md) | Status and `/ready` said ready while a needed broker's disk hung |
| [core3-survives-ignores-brokers](core3-survives-ignores-brokers.md) | Status said that the cluster survives f failures when one stopped it, or took every copy |
| [core4-dead-connection-stops-repair](core4-dead-connection-stops-repair.md) | A connection that had gone silent stopped repair |
| [core4-dead-index-connections-hang-client](core4-dead-index-connections-hang-client.md) | A client whose connections had gone silent could not ask for bounds or open readers |
| [core4-leader-without-new-connections-keeps-lead](core4-leader-without-new-connections-keeps-lead.md) | A leader that took no new connections kept the lead |
| [core5-leader-that-cannot-dial-fells-everyone](core5-leader-that-cannot-dial-fells-everyone.md) | A node that could not dial was elected, and declared all healthy nodes dead again and again |
| [core5-oversized-line-loses-good-ones](core5-oversized-line-loses-good-ones.md) | A message that broke a limit was never refused on a thin link, and those behind it were lost |
| [core5-two-nodes-on-a-machine-hide-no-new-connections](core5-two-nodes-on-a-machine-hide-no-new-connections.md) | A leader whose machine took no new connections kept the lead, if a second node ran there |
| [core6-deleted-group-takes-its-old-fence](core6-deleted-group-takes-its-old-fence.md) | A deleted group took a commit under its old fence, if that was 0 |
| [core6-first-question-taken-for-old-release](core6-first-question-taken-for-old-release.md) | A healthy cluster was taken for an old release, so a Kafka consumer passed trimmed records untold |
| [crashing-voter-keeps-its-seat](crashing-voter-keeps-its-seat.md) | A voter that keeps crashing keeps its seat |
| [deleted-root-folder-stops-voter](deleted-root-folder-stops-voter.md) | A voter whose folder was deleted sometimes stopped, and gave no cause |
| [deletion-races](deletion-races.md) | A record can arrive while its Kafka topic is deleted, and a topic beyond topics.max can take a message |
| [different-seeds-form-two-roots](different-seeds-form-two-roots.md) | First voters with different seeds formed two roots, which gave positions twice |
| [drain-counts-dead-disk](drain-counts-dead-disk.md) | A drain counted a broker whose disk had failed, and stopped all publishing |
| [drain-counts-full-disk](drain-counts-full-disk.md) | A drain counted a broker whose disk was full |
| [drain-hides-last-kafka-listener](drain-hides-last-kafka-listener.md) | A drain hides the last Kafka listener |
| [far-client-starved](far-client-starved.md) | A client that was further away could never join a busy group, or make an admin's change |
| [feed-heartbeats-pass-their-bound](feed-heartbeats-pass-their-bound.md) | A filtered reader on 256 relays got more frames than its test allows |
| [finished-member-keeps-keys](finished-member-keeps-keys.md) | A member that has finished and stays open was given keys that nobody then read |
| [fix10-failed-handover-fakes-rollback](fix10-failed-handover-fakes-rollback.md) | A leader whose hand-overs had failed reported a rollback that never happened, and the log stopped |
| [fix10-latest-disks-of-later-era-destroyed](fix10-latest-disks-of-later-era-destroyed.md) | After a rollback to before a recovery, the voters' latest disks were overwritten |
| [fix10-one-slow-name-starves-lookups](fix10-one-slow-name-starves-lookups.md) | One host name that got no answer held up the lookups of all others |
| [fix11-rollback-of-commits-unseen](fix11-rollback-of-commits-unseen.md) | A rollback over a time in which only groups committed was not found |
| [fix11-rollback-unseen-when-clocks-go-back](fix11-rollback-unseen-when-clocks-go-back.md) | A rollback goes unseen if the voters' clocks go back with their disks |
| [fix11-running-brokers-delete-for-rolled-back-root](fix11-running-brokers-delete-for-rolled-back-root.md) | Running brokers deleted the forgotten segments just before they found a rollback |
| [fix11-spares-never-start-after-latest-disks](fix11-spares-never-start-after-latest-disks.md) | A spare that had started beside the old disks stopped at every start once the latest were back |
| [fix12-kafkajs-sendbatch-split-between-homes](fix12-kafkajs-sendbatch-split-between-homes.md) | kafkajs lost a topic of a `sendBatch()` if its home changed while it connected |
| [fix12-large-messages-stop-all-publishers-in-retention](fix12-large-messages-stop-all-publishers-in-retention.md) | With large messages in the log, retention that was behind stopped every publisher |
| [fix13-mended-root-log-gives-up-its-spare](fix13-mended-root-log-gives-up-its-spare.md) | A voter on a full disk gives up its spare after its log was mended, and then cannot start |
| [fix13-root-log-fill-keeps-small-disk-full](fix13-root-log-fill-keeps-small-disk-full.md) | The root's padded log takes the broker's room, and a small disk stays full |
| [fix14-drain-warning-ignores-full-broker](fix14-drain-warning-ignores-full-broker.md) | A drain that took `survives` to 0 said nothing if another broker was full |
| [fix14-lower-value-never-adopted](fix14-lower-value-never-adopted.md) | A lower value that comes with replaced nodes is not taken |
| [fix14-removal-in-upgrade-lowers-retention](fix14-removal-in-upgrade-lowers-retention.md) | Removing a dead node to end an upgrade lowered retention, and deleted the log |
| [fix14-removal-lowers-common-retention-bytes](fix14-removal-lowers-common-retention-bytes.md) | Removing the largest broker lowered the limit for its replacements |
| [fix14-survives-all-clear-with-full-broker](fix14-survives-all-clear-with-full-broker.md) | During an upgrade, `survives` was 1 though a broker was full |
| [fix15-failed-disk-unlisted-in-upgrade](fix15-failed-disk-unlisted-in-upgrade.md) | During an upgrade, status said that no disk had failed |
| [fix15-removal-advice-erases-brokers-limits](fix15-removal-advice-erases-brokers-limits.md) | The command that a refused removal named erased the brokers' own limits |
| [fix15-removal-in-upgrade-still-lowers-retention](fix15-removal-in-upgrade-still-lowers-retention.md) | During an upgrade, a removal under an old leader or a dropped role still lowered retention |
| [fix15-spare-seated-by-stopped-root-never-starts](fix15-spare-seated-by-stopped-root-never-starts.md) | A spare that the stopped root had seated stops at every start once the latest disks are back |
| [fix16-java-2-0-producer-stuck-at-stand-in](fix16-java-2-0-producer-stuck-at-stand-in.md) | After node 1's restart, a producer of Java's client 2.0 stayed at the stand-in |
| [fix16-kafkajs-sendbatch-stored-twice-at-move](fix16-kafkajs-sendbatch-stored-twice-at-move.md) | An idempotent kafkajs stores a `sendBatch()` twice if its home changes while it connects |
| [fix16-kafkajs-sends-fail-at-stand-in](fix16-kafkajs-sends-fail-at-stand-in.md) | While node 1 had no listener, an idempotent kafkajs's first sends could fail |
| [fix17-empty-log-fills-disks-for-good](fix17-empty-log-fills-disks-for-good.md) | Commits on a log with no message filled the disks for good |
| [fix17-large-batches-stall-retention](fix17-large-batches-stall-retention.md) | Retention all but stopped if one batch took the leader a second to read |
| [fix18-commit-after-rewind-fenced](fix18-commit-after-rewind-fenced.md) | After a seek back to its last commit, a member's chosen position was refused or not stored |
| [fix18-kafkajs-runs-out-of-retries-after-upgrade](fix18-kafkajs-runs-out-of-retries-after-upgrade.md) | kafkajs runs out of retries after an upgrade |
| [fix18-member-widened-to-all-not-ended](fix18-member-widened-to-all-not-ended.md) | A member whose rights were widened to all topics went on, and its group later skipped a topic |
| [fix20-large-table-stops-summaries](fix20-large-table-stops-summaries.md) | With a large table of Kafka's topics, new topics got no summaries, and their consumers passed trims untold |
| [fix20-later-kafka-python-never-reaches-end](fix20-later-kafka-python-never-reaches-end.md) | kafka-python 2.0.6 with a client id of its own could stay short of a partition's latest offset |
| [fix20-many-topics-in-one-request-time-out](fix20-many-topics-in-one-request-time-out.md) | One request that created thousands of topics with long names failed every time |
| [fix22-dropped-role-lowers-retention-for-good](fix22-dropped-role-lowers-retention-for-good.md) | A dropped role lowered retention, and deleted the log |
| [fix22-old-image-lowers-retention-after-upgrade](fix22-old-image-lowers-retention-after-upgrade.md) | Nodes from an old image lowered retention after an upgrade |
| [fix25-listed-node-keeps-unreachable-leader](fix25-listed-node-keeps-unreachable-leader.md) | A leader without new connections kept the lead while another node was listed as slow |
| [fix27-trim-between-pieces-untold](fix27-trim-between-pieces-untold.md) | A trim just after an upgrade from 0.1 goes untold to consumers of many topics |
| [fix29-deleted-groups-fill-memory](fix29-deleted-groups-fill-memory.md) | Deleted groups that had used no fence filled the sequencers' memory |
| [fix29-refused-restore-marks-folder](fix29-refused-restore-marks-folder.md) | A restore that was refused for its id marked the folder, so its advice failed |
| [fix6-one-thin-broker-holds-publisher](fix6-one-thin-broker-holds-publisher.md) | A thin link to one broker held a publisher for 15 s, and two lost its messages |
| [fix7-kafkajs-equal-send-dropped](fix7-kafkajs-equal-send-dropped.md) | A new send of an idempotent kafkajs was dropped, if one that failed had equal records |
| [fix7-kafkajs-loses-after-upgrade](fix7-kafkajs-loses-after-upgrade.md) | kafkajs lost sent records until it had fetched metadata after an upgrade |
| [fix7-kafkajs-sends-nothing-after-hang](fix7-kafkajs-sends-nothing-after-hang.md) | After a listener hung and died, kafkajs reported thousands of sends as done, and none was stored |
| [fix7-neighbour-reorders-producer](fix7-neighbour-reorders-producer.md) | An innocent producer made another's records fail, come twice or come out of order |
| [fix9-commit-after-trim-seek-stores-nothing](fix9-commit-after-trim-seek-stores-nothing.md) | Just after the seek that follows a trim, a commit of earlier work succeeded and stored nothing |
| [fixes-without-tests](fixes-without-tests.md) | Three fixes had no test |
| [foreign-roster-trusted](foreign-roster-trusted.md) | A spare's roster of another cluster was trusted |
| [hung-voter-unseen-beside-a-dead-one](hung-voter-unseen-beside-a-dead-one.md) | A voter whose disk hung was not listed as absent while a second was down |
| [kafka-acks0-lost-long-after-move](kafka-acks0-lost-long-after-move.md) | With acks=0, records for the right leader were dropped at any time after their partition had moved |
| [kafka-answers-that-end-clients](kafka-answers-that-end-clients.md) | Some answers to a passing failure ended a Kafka client, and a batch with acks=0 was lost at a close |
| [kafka-commit-with-unset-epoch](kafka-commit-with-unset-epoch.md) | A Kafka commit whose leader epoch was left at 0 was refused |
| [kafka-late-commit-undoes-rewind](kafka-late-commit-undoes-rewind.md) | A late commit undid a member's rewind and its later commit |
| [kafka-late-delete-erases-offsets](kafka-late-delete-erases-offsets.md) | A listener that woke carried out an old DeleteGroups, and erased offsets that were committed since |
| [kafka-latest-below-earliest](kafka-latest-below-earliest.md) | After a trim and a crash, a partition's latest offset was below its earliest |
| [kafka-librdkafka-fatal-after-pause](kafka-librdkafka-fatal-after-pause.md) | One paused node ended librdkafka's idempotent producers |
| [kafka-librdkafka-fatal-unknown-producer](kafka-librdkafka-fatal-unknown-producer.md) | A failed listener and a refused first batch ended librdkafka's idempotent producer |
| [kafka-librdkafka-unstable-commit-resets](kafka-librdkafka-unstable-commit-resets.md) | librdkafka reset a partition whose committed offset could not be read |
| [kafka-live-weft-group-shown-empty](kafka-live-weft-group-shown-empty.md) | Kafka's tools showed a group of Weft's readers as empty |
| [kafka-producer-leads](kafka-producer-leads.md) | Four leads on Kafka's producers |
| [kafka-queued-record-outlives-recovery](kafka-queued-record-outlives-recovery.md) | A Kafka record that waited in a listener was ordered after a recovery |
| [kafka-reset-to-earliest-goes-to-end](kafka-reset-to-earliest-goes-to-end.md) | kafkajs's reset to the earliest offset sent a group to the end of the topic |
| [kafka-static-member-fenced](kafka-static-member-fenced.md) | A static member was fenced when its coordinator failed, though it had no rival |
| [kafka-trim-forgotten-later](kafka-trim-forgotten-later.md) | A partition's earliest offset fell after a trim, and consumers passed trimmed records untold |
| [kafka-trim-untold-many-partitions](kafka-trim-untold-many-partitions.md) | Above 32,768 partitions, a trim left some topics' consumers untold |
| [kafka-whole-log-lag-counts-hidden-topics](kafka-whole-log-lag-counts-hidden-topics.md) | A limited user's Kafka group on `__weft_log` had a lag of messages that it may not read |
| [kafkajs-and-sarama-share-a-writer](kafkajs-and-sarama-share-a-writer.md) | kafkajs and sarama with one client id fenced each other |
| [kafkajs-large-send-fails-unclearly](kafkajs-large-send-fails-unclearly.md) | A send of kafkajs above 32 MiB failed late, with a connection error |
| [kafkajs-overtaken-retry-stored-twice](kafkajs-overtaken-retry-stored-twice.md) | An idempotent kafkajs stored a retry twice if another send had overtaken it |
| [kafkajs-stuck-at-starting-listener](kafkajs-stuck-at-starting-listener.md) | kafkajs never recovered from a listener that had yet to reach its cluster |
| [kleads-deleted-topic-skips-untold](kleads-deleted-topic-skips-untold.md) | After a topic is deleted and made again, a Kafka consumer passes its unread, trimmed records untold |
| [kleads-describe-configs-stops-nodes](kleads-describe-configs-stops-nodes.md) | One Kafka request of legal size stopped the node that got it |
| [kleads-header-name-changed](kleads-header-name-changed.md) | A header's name that was not UTF-8 was acknowledged and stored changed |
| [kleads-lowered-expiry-ends-idle-publisher](kleads-lowered-expiry-ends-idle-publisher.md) | Lowering publisher.expiry ended an idle publisher as "unknown" |
| [kleads-lowered-retention-skips-untold](kleads-lowered-retention-skips-untold.md) | Lowering retention.time made Kafka consumers pass trimmed records untold |
| [kleads-raised-expiry-drops-offsets-early](kleads-raised-expiry-drops-offsets-early.md) | After `kafka.group.expiry` was raised, an idle group lost its offsets early |
| [kleads-trimmed-before-kafka-skips-untold](kleads-trimmed-before-kafka-skips-untold.md) | Records that were trimmed before Kafka's clients used their topic are passed untold |
| [kleads-wide-group-cannot-commit](kleads-wide-group-cannot-commit.md) | A Kafka consumer of 9,000 partitions could not commit |
| [lag-leaves-out-topic-without-partitions](lag-leaves-out-topic-without-partitions.md) | A Kafka group's lag leaves out a topic that has no number of partitions |
| [large-cluster-does-not-form](large-cluster-does-not-form.md) | Connections between nodes had no bound, and clusters of 725 and 890 nodes did not form |
| [last-block-rewritten](last-block-rewritten.md) | If more than f disks garble a torn block in one power cut, acknowledged messages in it are lost |
| [late-fetches-hold-a-loop](late-fetches-hold-a-loop.md) | Fetches that waited for late brokers kept a reader from asking the others |
| [late-open-revives-deleted-name](late-open-revives-deleted-name.md) | A late copy of an open brought a publisher's deleted name back |
| [late-partitions-reset-summaries](late-partitions-reset-summaries.md) | A late `SetPartitions` gave a Kafka topic that had been created again the summaries of its old partitions |
| [late-recover-forces-cold-start](late-recover-forces-cold-start.md) | A late copy of an operator's consent could force a later cold start |
| [latest-disks-stop-themselves](latest-disks-stop-themselves.md) | After a rollback the voters' latest disks stopped themselves, or were overwritten |
| [leaderless-status-looks-whole](leaderless-status-looks-whole.md) | Without a leader, status showed no absent voters and no segments short of copies |
| [leaders-churn-when-starved](leaders-churn-when-starved.md) | When all voters were short of processors, the lead kept changing |
| [leads-commit-waits-minutes](leads-commit-waits-minutes.md) | In an outage, `commit()` blocked for 15 s more for each `commitAsync` before it |
| [leads-deleted-journal](leads-deleted-journal.md) | A deleted journal file was never made again |
| [leads-drain-of-stopped-node](leads-drain-of-stopped-node.md) | A drain of a stopped node skipped the check for enough brokers |
| [leads-expiry-unknown](leads-expiry-unknown.md) | A batch that waited out a cut was sent under an expired identity |
| [leads-flipped-commit-skips](leads-flipped-commit-skips.md) | One flipped bit in a commit made a group skip messages |
| [leads-huge-filter](leads-huge-filter.md) | A filter of millions of topics was decoded before it was counted |
| [leads-idle-client-loses-cluster](leads-idle-client-loses-cluster.md) | A client that was idle while every node was replaced never found the cluster again |
| [leads-idle-position-commit-skips](leads-idle-position-commit-skips.md) | A late commit of an idle member's position counted for keys that it had gained since |
| [leads-kafka-names-deletable](leads-kafka-names-deletable.md) | The names of Kafka's idempotent producers could be deleted, and a retry was then stored twice |
| [leads-last-copy-beyond-64-brokers](leads-last-copy-beyond-64-brokers.md) | Beyond 64 brokers, a disk that came back with the last copy was not found |
| [leads-late-join-old-topics](leads-late-join-old-topics.md) | A paused node put a group's old topics back, and the group was then refused until it was reset |
| [leads-late-revoke](leads-late-revoke.md) | A revocation that had succeeded took effect again later, and revoked the user's new token |
| [leads-mac-address-warning](leads-mac-address-warning.md) | Every command warned on a host that has only loopback |
| [leads-months-are-minutes](leads-months-are-minutes.md) | `retention.time=6M` was six minutes |
| [leads-move-waits-for-ever](leads-move-waits-for-ever.md) | `weft admin move` waited for ever if its move was called off |
| [leads-poll-out-of-memory-skips](leads-poll-out-of-memory-skips.md) | A poll that ran out of memory moved the reader past messages that it never returned |
| [leads-recovery-forgets-owner](leads-recovery-forgets-owner.md) | A recovery gave up groups that their running sequencer still had |
| [leads-recovery-in-upgrade](leads-recovery-in-upgrade.md) | A recovery of voters during an upgrade from 0.1 kept the history, and a publisher was acknowledged falsely |
| [leads-refused-pings-look-dead](leads-refused-pings-look-dead.md) | A node that was short of file descriptors was declared dead again and again |
| [leads-refused-trim-lands-later](leads-refused-trim-lands-later.md) | A trim that was refused took effect later, and deleted messages that were published after the refusal |
| [leads-restart-hides-wiped-voters](leads-restart-hides-wiped-voters.md) | Restarting two wiped voters hid their loss, and positions were acknowledged twice in one history |
| [leads-scrub-starts-from-lowest](leads-scrub-starts-from-lowest.md) | A broker that restarted often never scrubbed its later copies |
| [leads-short-outage-trims-log](leads-short-outage-trims-log.md) | With `retention.bytes`, a short outage trimmed a quarter of the log |
| [leads-small-publisher-faults](leads-small-publisher-faults.md) | Two names shared one count, and a long linger lost messages |
| [leads-small-reader-faults](leads-small-reader-faults.md) | Two pieces of advice in the manual did not work |
| [leads-spare-outlives-cancelled-drain](leads-spare-outlives-cancelled-drain.md) | A spare took a voter's seat after the drain was cancelled |
| [leads-stale-name-stops-node](leads-stale-name-stops-node.md) | A name that still led to another node stopped a node, or a cold start for good |
| [leads-stalled-frames](leads-stalled-frames.md) | A few paused publishers could shut out others' large frames |
| [leads-trickle-fills-catalog](leads-trickle-fills-catalog.md) | A trickle of messages took one segment each |
| [leads-young-messages-lost-in-outage](leads-young-messages-lost-in-outage.md) | In an outage, messages were given up as little as 0.1 s into their 30 s |
| [left-over-tail-file-replayed](left-over-tail-file-replayed.md) | A tail file that a start leaves behind could put damage back |
| [malformed-body-reads-empty](malformed-body-reads-empty.md) | A message with a malformed body was acknowledged, and read as an empty one |
| [name-skips-after-second-recovery](name-skips-after-second-recovery.md) | After a second recovery, a name resumed past messages that had been given up |
| [old-nodes-status-without-leader-looks-sound](old-nodes-status-without-leader-looks-sound.md) | A status without a leader looks sound when a node of release 0.2 answers |
| [old-or-very-far-admin-starved](old-or-very-far-admin-starved.md) | An admin of an older release, or over a second away, lost every race against constant changes |
| [old-segments-share-a-machine](old-segments-share-a-machine.md) | Copies stayed on one machine after others had joined |
| [older-member-skips-under-old-rights](older-member-skips-under-old-rights.md) | A member of an earlier release can skip a topic just after a change of its rights |
| [one-file-lowers-a-new-clusters-faults](one-file-lowers-a-new-clusters-faults.md) | One first voter's file could give a new cluster a lower f |
| [one-wrong-folder-stops-the-log](one-wrong-folder-stops-the-log.md) | One broker on a folder of an earlier cluster stopped the whole log |
| [ops-init-running-forks-live-cluster](ops-init-running-forks-live-cluster.md) | `weft init --running` was accepted by a healthy cluster once its seeds no longer voted |
| [ops-moved-cluster-never-starts](ops-moved-cluster-never-starts.md) | With a raised `failure.timeout`, a cluster whose addresses had changed never started |
| [ops-rack-restart-moves-copies-to-one-rack](ops-rack-restart-moves-copies-to-one-rack.md) | After a rack had been off for half a minute, all copies were in the other |
| [ops-second-recovery-reuses-era](ops-second-recovery-reuses-era.md) | Two recoveries took the same era, and the log that the second had given up came back |
| [ops-small-tool-faults](ops-small-tool-faults.md) | Five small faults of the operator's commands |
| [ops-upgrade-leaves-no-retention](ops-upgrade-leaves-no-retention.md) | If a member was down when an upgrade from 0.1 ended, the cluster had no settings, and nothing was trimmed by time |
| [ops-voters-end-on-one-machine](ops-voters-end-on-one-machine.md) | One machine's maintenance left two of three voters on another machine for good |
| [ops2-metrics-show-hidden-lag](ops2-metrics-show-hidden-lag.md) | The metrics gave the lag of topics that the user may not see |
| [ops2-own-ca-certificates-do-not-chain](ops2-own-ca-certificates-do-not-chain.md) | `weft certificate` made unusable certificates for some CAs that Weft had not made |
| [ops2-rollback-to-before-upgrade-not-stopped](ops2-rollback-to-before-upgrade-not-stopped.md) | A rollback to disks from before the upgrade was found, and the log went on |
| [ops2-second-process-never-stops](ops2-second-process-never-stops.md) | A second process at a node's advertised address never stopped |
| [ops2-second-process-shares-seat](ops2-second-process-shares-seat.md) | Two processes held one voter's seat after a cold start, and acknowledged messages were lost |
| [ops2-short-restart-in-upgrade-trims](ops2-short-restart-in-upgrade-trims.md) | A restart of 20 s in a rolling upgrade trimmed the log |
| [ops3-backup-overwritten-after-rollback](ops3-backup-overwritten-after-rollback.md) | A backup of a cluster that had been rolled back destroyed the good backup |
| [ops3-drain-leaves-one-machine-status-survives](ops3-drain-leaves-one-machine-status-survives.md) | A drain moved every copy onto one machine, and status still said that the cluster survives f failures |
| [ops3-rollback-unseen-by-running-brokers](ops3-rollback-unseen-by-running-brokers.md) | A rollback of a few minutes was not found, and positions were given again |
| [ops3-rolled-back-root-destroys-brokers-data](ops3-rolled-back-root-destroys-brokers-data.md) | While the log was stopped for a rollback, brokers cut and deleted acknowledged messages |
| [ops4-accepting-rollback-needs-two-starts](ops4-accepting-rollback-needs-two-starts.md) | On nodes with all roles, a rollback cannot be accepted without many restarts |
| [ops4-kafka-topic-shrinks-after-recovery](ops4-kafka-topic-shrinks-after-recovery.md) | After a recovery, a Kafka topic was shown with the default number of partitions |
| [ops4-untrimmed-log-loses-all-groups](ops4-untrimmed-log-loses-all-groups.md) | A recovery gives up every group and name if only checkpoints are lost, though the log was never trimmed |
| [ops4-voter-plan-hides-loss-of-groups](ops4-voter-plan-hides-loss-of-groups.md) | The plan of a recovery of voters says "all up to there is kept", and every group and name is lost |
| [ops5-old-log-name-goes-back-to-zero](ops5-old-log-name-goes-back-to-zero.md) | After going back to an old log, a name can fall to 0 though none of its messages was trimmed |
| [ops5-status-hides-cause-behind-dead-server](ops5-status-hides-cause-behind-dead-server.md) | A command showed only that its first server was down, and not why the others refused |
| [ops5-widened-user-new-group-skips](ops5-widened-user-new-group-skips.md) | A member that opened just after its rights were widened skipped a topic |
| [ops6-plan-counts-trimmed-messages](ops6-plan-counts-trimmed-messages.md) | A recovery gave up messages that had been trimmed, and set their names back |
| [ops6-restore-of-02-backup-trims-log](ops6-restore-of-02-backup-trims-log.md) | Repair trimmed a restored backup of 0.2 when one broker started late |
| [ops6-restore-succeeds-for-unknown-nodes](ops6-restore-succeeds-for-unknown-nodes.md) | A restore succeeded for nodes that the backup does not have |
| [order-callback-error-hangs-close](order-callback-error-hangs-close.md) | After a callback threw an Error, flush and close waited for ever |
| [order-cold-start-forgets-seated-spare](order-cold-start-forgets-seated-spare.md) | A cold start passed over a spare that had just been seated, and lost acknowledged messages with one lost disk |
| [order-leader-dies-during-drain](order-leader-dies-during-drain.md) | One kill during the drain of a healthy voter stopped the cluster until that node was back |
| [order-only-voter-never-drains](order-only-voter-never-drains.md) | With f = 0, the drain of the only voter waited for ever |
| [order-paused-broker-refuses-existing-topic](order-paused-broker-refuses-existing-topic.md) | A broker that missed a change of topics.max refused a topic that exists |
| [order-retired-voters-fork-the-log](order-retired-voters-fork-the-log.md) | Voters that were replaced long ago started a root of their own after one outdated disk |
| [overtaken-topic-passes-quota](overtaken-topic-passes-quota.md) | A topic beyond `topics.max` could take a message while others used up the quota |
| [page-shows-unknown-as-healthy](page-shows-unknown-as-healthy.md) | The page said "healthy" with a failed or full disk, and when it could not ask |
| [publishers-stay-on-a-crowded-broker](publishers-stay-on-a-crowded-broker.md) | Slow publishers stayed on a crowded broker for seconds |
| [read-from-a-later-time](read-from-a-later-time.md) | `weft read --follow --from TIME` printed messages from before a time that was still to come |
| [readers-behind-starve](readers-behind-starve.md) | Of several readers that were behind, some stood still for 15 s |
| [readers-closed-readers-keep-filters](readers-closed-readers-keep-filters.md) | The filters of closed readers filled the nodes, and the next reader hung |
| [readers-commit-each-overflows](readers-commit-each-overflows.md) | The manual's loop with `commitAsync` lost most commits, and a join then repeated thousands of messages |
| [readers-commit-stores-nothing](readers-commit-stores-nothing.md) | Commits succeeded and stored nothing for keys that had just been gained |
| [readers-cut-off-shard-holds-members](readers-cut-off-shard-holds-members.md) | A node that was cut off kept its group members, who could not commit and read on beside their successors |
| [readers-false-stall-when-idle](readers-false-stall-when-idle.md) | `stallTimeout` made polls throw on a healthy cluster whose log was only idle |
| [readers-filtered-compressed-oom](readers-filtered-compressed-oom.md) | One filtered reader of compressed batches stopped the nodes in turn |
| [readers-flipped-index-entry](readers-flipped-index-entry.md) | One flipped bit gave a reader messages at wrong positions |
| [readers-interrupted-open-leaves-member](readers-interrupted-open-leaves-member.md) | An interrupted `open()` left a member that nobody could close |
| [readers-late-commit-after-seek-skips](readers-late-commit-after-seek-skips.md) | After a seek, a late commit counted for keys that were gained since |
| [readers-listener-checked-exception](readers-listener-checked-exception.md) | A listener that threw anything but a `RuntimeException` made the reader lose its assignment |
| [readers-never-catch-up](readers-never-catch-up.md) | Readers that had fallen behind a busy cluster stayed behind |
| [readers-push-large-batch-oom](readers-push-large-batch-oom.md) | One large batch stopped every broker if many key-sharing readers were at the tail |
| [readers-second-join-takes-slots-early](readers-second-join-takes-slots-early.md) | A second join took slots by force from a member that polled well within `sessionTimeout` |
| [readers-seek-slots-past-end](readers-seek-slots-past-end.md) | A seek of some slots past the end of the log was not refused, and skipped later messages |
| [readers-slots-come-back-stale](readers-slots-come-back-stale.md) | Slots that came back during `onRevoked` were read again from before its commit |
| [readers-stale-join-undoes-delete](readers-stale-join-undoes-delete.md) | A paused node brought a deleted group back, and its next reader skipped messages |
| [readers-subscribers-large-batch-oom](readers-subscribers-large-batch-oom.md) | One large batch stopped the node that gathers its topic for many clients |
| [readers-taken-back-topic-skipped](readers-taken-back-topic-skipped.md) | A group that once read all topics took one back with no refusal, and skipped its messages |
| [readers-topic-totals-miss-holes](readers-topic-totals-miss-holes.md) | After a broker is killed, a topic's total can be too low |
| [record-refused-reset-takes-effect](record-refused-reset-takes-effect.md) | A group's reset or deletion was reported as refused, and had taken effect |
| [record-woken-listener-stores-twice](record-woken-listener-stores-twice.md) | A listener that woke stored a batch which its successor had refused, so an idempotent producer stored it twice |
| [recovery-passes-silently](recovery-passes-silently.md) | After a recovery, a name resumed past messages that had been given up |
| [remembered-lag-after-trimmed-hole](remembered-lag-after-trimmed-hole.md) | A stopped group's lag could be too high, and called exact |
| [removed-node-lowers-retention](removed-node-lowers-retention.md) | Removing the node with the largest retention deleted messages early |
| [repeated-deletion-takes-reopened-name](repeated-deletion-takes-reopened-name.md) | A deletion whose answer was lost also deleted the name's next life |
| [replays-overshoot-their-budget](replays-overshoot-their-budget.md) | Ten replays together raised publishers' tail by more than half |
| [reports-token-file-with-byte-order-mark](reports-token-file-with-byte-order-mark.md) | A good token that was saved with a byte order mark was called unknown |
| [restarted-seeds-never-join](restarted-seeds-never-join.md) | Seeds that no longer voted never joined after they restarted together |
| [restore-with-swapped-keys-revokes-one](restore-with-swapped-keys-revokes-one.md) | A restore with the nodes on each other's hosts revokes a key that is still needed |
| [resume-matches-across-topics](resume-matches-across-topics.md) | A resume skipped lines for messages that the name had on another topic |
| [resume-trusts-stale-note](resume-trusts-stale-note.md) | publish --resume skipped lines for messages that another program had published |
| [retention-outrun-by-partitioned-load](retention-outrun-by-partitioned-load.md) | With a Kafka listener, a heavy load could outrun retention |
| [review-kafkajs-third-try-stored-twice](review-kafkajs-third-try-stored-twice.md) | An idempotent kafkajs stored a send twice if it had not heard that a retry was refused |
| [review-leader-dies-when-name-leads-to-other-voter](review-leader-dies-when-name-leads-to-other-voter.md) | The root's leader died when a running voter's name led to another voter |
| [review-plan-lists-kept-groups](review-plan-lists-kept-groups.md) | A recovery's plan says that a group goes back, though it keeps its last commit |
| [review-trim-of-stopped-log-refused](review-trim-of-stopped-log-refused.md) | A trim of a log whose brokers were all down was refused |
| [revoked-still-works](revoked-still-works.md) | A node that was cut off honoured revoked tokens for as long as that lasted |
| [rights-idle-kafka-sockets-lock-users-out](rights-idle-kafka-sockets-lock-users-out.md) | Silent sockets on the Kafka port locked every user out |
| [rights-lag-counts-unreadable-topic](rights-lag-counts-unreadable-topic.md) | A user could count any topic by the lag of its own group |
| [rights-many-time-seeks-hang-index](rights-many-time-seeks-hang-index.md) | Many seeks by time from one client hung the index of every node |
| [rights-odd-list-request-stops-node](rights-odd-list-request-stops-node.md) | A list of the groups of a bucket that does not exist stopped a node, or its lists |
| [rights-offset-names-forge-rows](rights-offset-names-forge-rows.md) | A user's offset names forged rows in an admin's terminal |
| [rights-one-wide-group-hides-every-lag](rights-one-wide-group-hides-every-lag.md) | One user's wide group took away every group's lag |
| [rights-page-requests-exhaust-heap](rights-page-requests-exhaust-heap.md) | Unread answers of the web page ran a node out of memory |
| [rights-read-all-fetches-groups-and-names](rights-read-all-fetches-groups-and-names.md) | `--read '*'` gave other users' groups, names and notes |
| [rights-record-with-many-headers-stops-nodes](rights-record-with-many-headers-stops-nodes.md) | One Kafka record with millions of headers stopped node after node |
| [rights-revoked-certificate-stops-kafka-node](rights-revoked-certificate-stops-kafka-node.md) | A revoked certificate could stop a node through its Kafka port |
| [rights-subscribe-and-cancel-exhausts-heap](rights-subscribe-and-cancel-exhausts-heap.md) | Opening and cancelling standing pulls ran a node out of memory |
| [rollback-of-last-second-unseen](rollback-of-last-second-unseen.md) | A rollback of the voters by less than a second is not found |
| [rollback-untold-if-followers-answer-first](rollback-untold-if-followers-answer-first.md) | A voter or spare that found a rollback stopped without telling the root |
| [root-log-takes-trimmed-room](root-log-takes-trimmed-room.md) | The root's log took the room that a trim had freed |
| [sarama-never-recovers](sarama-never-recovers.md) | Idempotent producers of sarama up to 1.47 never recovered from a failure |
| [scrub-skips-unopened-copy](scrub-skips-unopened-copy.md) | The scrub passed over a copy that it could not open |
| [seating-waits-for-ticks](seating-waits-for-ticks.md) | With a long election timeout, a restarted voter was seated slowly |
| [seen-view-lost-in-power-cut](seen-view-lost-in-power-cut.md) | A power cut takes back a broker's note of the last view, so a rollback can go unseen |
| [slow-leader-blames-a-peer](slow-leader-blames-a-peer.md) | A leader whose own link was capped blamed a healthy voter |
| [spare-undoes-accepted-rollback](spare-undoes-accepted-rollback.md) | A spare that came back with its log undid an accepted rollback |
| [stale-tail-file-replayed](stale-tail-file-replayed.md) | After a power cut, a tail file can put old damage back into a mended copy |
| [standby-finished-after-rewind](standby-finished-after-rewind.md) | A reader with an end could say that it had finished, though its group had been set back |
| [static-member-fenced-after-outage](static-member-fenced-after-outage.md) | A static member was fenced after an outage, though it had no rival |
| [storage-bad-block-keeps-node-down](storage-bad-block-keeps-node-down.md) | One unreadable block kept a node from starting |
| [storage-dead-disk-counts-as-copy](storage-dead-disk-counts-as-copy.md) | A broker whose disk had died still counted as a holder |
| [storage-ready-while-one-machine-is-full](storage-ready-while-one-machine-is-full.md) | Status said ready while one of f+1 machines was full |
| [storage-repair-puts-copies-on-one-machine](storage-repair-puts-copies-on-one-machine.md) | Repair left two copies on one machine, and deleted the good one |
| [storage-reused-address-hangs-readers](storage-reused-address-hangs-readers.md) | When another cluster's node got a dead broker's address, readers hung from then on |
| [storage-short-outage-leaves-cluster-full](storage-short-outage-leaves-cluster-full.md) | After a short outage, all publishes were refused as full |
| [storage-trim-frees-nothing-after-start-on-full-disk](storage-trim-frees-nothing-after-start-on-full-disk.md) | A broker that started on a full disk could free nothing |
| [stored-commit-called-refused](stored-commit-called-refused.md) | A member's commit, or the deletion of a name, was called refused after it had been stored |
| [subscriber-slow-to-leave-a-starved-server](subscriber-slow-to-leave-a-starved-server.md) | A subscriber took over a second to leave a server that was short of a processor |
| [swapped-folder-is-marked](swapped-folder-is-marked.md) | A broker marks another cluster's folder as its own, if that is swapped in while it runs |
| [tests-asking-less](tests-asking-less.md) | Some tests were changed or left out after they failed |
| [timelines-forgotten-after-many-elections](timelines-forgotten-after-many-elections.md) | Long after a rollback, a latest disk that comes back alone is not recognised |
| [totals-around-an-upgrade](totals-around-an-upgrade.md) | Around an upgrade from 0.1, totals left topics out or failed with "malformed HELLO" |
| [trickle-starves-slow-publishers](trickle-starves-slow-publishers.md) | While retention was behind, a publisher with a slow link could get nothing through |
| [trim-seek-skips-dropped-work](trim-seek-skips-dropped-work.md) | A member that dropped its work in hand at a trim never got it again |
| [two-refused-topics-lose-good-messages](two-refused-topics-lose-good-messages.md) | Two refused topics in one batch made its good messages time out |
| [unarchived-epochs-unreadable-on-full-disks](unarchived-epochs-unreadable-on-full-disks.md) | Messages from just before the disks filled could be neither read nor trimmed |
| [unjoined-voter-not-absent](unjoined-voter-not-absent.md) | A first voter that never joined was not listed as absent |
| [unopenable-root-log-counts-as-intact](unopenable-root-log-counts-as-intact.md) | A voter whose folder was deleted counts as healthy |
| [unreadable-tail-file-reused](unreadable-tail-file-reused.md) | A tail file that was deleted, or has a bad block, is used until the node restarts |
| [untold-trims-elsewhere](untold-trims-elsewhere.md) | Kafka consumers pass trimmed records untold after a trim of a stopped or full log, and in two more cases |
| [upgrade-never-repairs](upgrade-never-repairs.md) | A broker that was lost during an upgrade was never repaired, so the upgrade could not end |
| [variants-cut-off-broker-refuses-by-old-size-limit](variants-cut-off-broker-refuses-by-old-size-limit.md) | A broker that was cut off refused messages by a size limit that had been raised |
| [variants-standby-with-changed-rights-skips-topic](variants-standby-with-changed-rights-skips-topic.md) | A member that stayed joined while its user's rights changed made its group skip a topic |
| [variants-voter-without-root-role-blocks-cold-start](variants-voter-without-root-role-blocks-cold-start.md) | A cold start waited for a voter that ran without its role, and gave the wrong advice |
| [waiting-brokers-shown-as-failed](waiting-brokers-shown-as-failed.md) | Status says "DISK FAILED" of brokers that wait in a rollback |
| [writers-move-after-a-loss](writers-move-after-a-loss.md) | Writers left more replicas after a loss than their test allows |

## Entries by number

Comments, patches and other entries name an entry by its number. [This table](numbers.md) gives its place.
