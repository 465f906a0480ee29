# Entries by number

| Entry | Title | Page |
| --- | --- | --- |
| 1 | [What limits Embarcadero and the rest of the family](two-levels.md#1-what-limits-embarcadero-and-the-rest-of-the-family) | two-levels |
| 2 | [Why the sequencer has two levels](two-levels.md#2-why-the-sequencer-has-two-levels) | two-levels |
| 3 | [The epoch log and its readers](epoch-log.md#3-the-epoch-log-and-its-readers) | epoch-log |
| 4 | [The simulator](fault-tests.md#4-the-simulator) | fault-tests |
| 5 | [Where the main job's time goes](main-job.md#5-where-the-main-jobs-time-goes) | main-job |
| 10 | [The Raft library](raft-library.md#10-the-raft-library) | raft-library |
| 11 | [The restart rule for voters](restart-rule.md#11-the-restart-rule-for-voters) | restart-rule |
| 12 | [Where an acknowledgement's time goes at the root](commit-latency.md#12-where-an-acknowledgements-time-goes-at-the-root) | commit-latency |
| 13 | [Acting on suspicion](failure-detection.md#13-acting-on-suspicion) | failure-detection |
| 15 | [Deciding that a node is dead](failure-detection.md#15-deciding-that-a-node-is-dead) | failure-detection |
| 16 | [Spreading the view](cluster-view.md#16-spreading-the-view) | cluster-view |
| 17 | [Placing and moving shards](shard-takeover.md#17-placing-and-moving-shards) | shard-takeover |
| 20 | [Segment files, and how bytes reach them](disk-writes.md#20-segment-files-and-how-bytes-reach-them) | disk-writes |
| 21 | [When a writer leaves a replica](slow-replicas.md#21-when-a-writer-leaves-a-replica) | slow-replicas |
| 22 | [The catalog](catalog-and-repair.md#22-the-catalog) | catalog-and-repair |
| 23 | [One copy in memory, three on the disk](disk-writes.md#23-one-copy-in-memory-three-on-the-disk) | disk-writes |
| 24 | [A file for each segment, or one journal for each disk](disk-writes.md#24-a-file-for-each-segment-or-one-journal-for-each-disk) | disk-writes |
| 25 | [Gaps and holds in a shard](gaps.md#25-gaps-and-holds-in-a-shard) | gaps |
| 26 | [A shard's tables](shard-speed.md#26-a-shards-tables) | shard-speed |
| 27 | [Checkpoints and takeover](shard-takeover.md#27-checkpoints-and-takeover) | shard-takeover |
| 28 | [Slices inside the epoch, or by reference](shard-speed.md#28-slices-inside-the-epoch-or-by-reference) | shard-speed |
| 29 | [Where one shard breaks](shard-speed.md#29-where-one-shard-breaks) | shard-speed |
| 30 | [Ring slots and parking](gaps.md#30-ring-slots-and-parking) | gaps |
| 31 | [Pushback](flow-control.md#31-pushback) | flow-control |
| 32 | [Telling a dead broker from a busy cluster](failure-detection.md#32-telling-a-dead-broker-from-a-busy-cluster) | failure-detection |
| 33 | [The batch format, and when a batch is cut](small-batches.md#33-the-batch-format-and-when-a-batch-is-cut) | small-batches |
| 35 | [Putting the order back together in the reader](reading-the-log.md#35-putting-the-order-back-together-in-the-reader) | reading-the-log |
| 36 | [Relays and filtered reads](filtered-reads.md#36-relays-and-filtered-reads) | filtered-reads |
| 37 | [Groups](groups.md#37-groups) | groups |
| 38 | [How many stripes a reader pulls at once](filtered-reads.md#38-how-many-stripes-a-reader-pulls-at-once) | filtered-reads |
| 39 | [Tail reads: index first, or bytes first](reading-the-log.md#39-tail-reads-index-first-or-bytes-first) | reading-the-log |
| 40 | [Moving bytes without copying them](transport.md#40-moving-bytes-without-copying-them) | transport |
| 41 | [The process and its launcher](launcher.md#41-the-process-and-its-launcher) | launcher |
| 42 | [Security](security.md#42-security) | security |
| 43 | [Bounding answers](memory.md#43-bounding-answers) | memory |
| 44 | [Checking what the transport assumes about Netty](transport.md#44-checking-what-the-transport-assumes-about-netty) | transport |
| 45 | [Keeping the benchmark honest](benchmark.md#45-keeping-the-benchmark-honest) | benchmark |
| 50 | [Idempotent Kafka producers across listeners](kafka-producers.md#50-idempotent-kafka-producers-across-listeners) | kafka-producers |
| 51 | [Serving partitions from one log](kafka-partitions.md#51-serving-partitions-from-one-log) | kafka-partitions |
| 52 | [Kafka's groups on named offsets](kafka-groups.md#52-kafkas-groups-on-named-offsets) | kafka-groups |
| 55 | [Faults on real processes](fault-tests.md#55-faults-on-real-processes) | fault-tests |
| 56 | [Long runs](fault-tests.md#56-long-runs) | fault-tests |
| 60 | [Where metrics and the web page are served](monitoring.md#60-where-metrics-and-the-web-page-are-served) | monitoring |
| 61 | [Fuzzing behind the checksums](fault-tests.md#61-fuzzing-behind-the-checksums) | fault-tests |
| 62 | [A rolling restart on real processes](cold-code.md#62-a-rolling-restart-on-real-processes) | cold-code |
| 65 | [A thousand simulated nodes](cluster-view.md#65-a-thousand-simulated-nodes) | cluster-view |
| 66 | [What stopped Weft on separate machines](many-machines.md#66-what-stopped-weft-on-separate-machines) | many-machines |
| 67 | [Brokers of uneven speed](flow-control.md#67-brokers-of-uneven-speed) | flow-control |
| 68 | [A node on one core](cold-code.md#68-a-node-on-one-core) | cold-code |
| 69 | [A thousand machines](many-machines.md#69-a-thousand-machines) | many-machines |
| 73 | [The cost of a batch](small-batches.md#73-the-cost-of-a-batch) | small-batches |
| 74 | [What servers allocate](allocation.md#74-what-servers-allocate) | allocation |
| 75 | [Outcomes in the publisher's row](shard-speed.md#75-outcomes-in-the-publishers-row) | shard-speed |
| 76 | [Going wide](benchmark.md#76-going-wide) | benchmark |
| 77 | [One table for a shard](shard-speed.md#77-one-table-for-a-shard) | shard-speed |
| 78 | [One publisher's loop, and thousands of connections](small-batches.md#78-one-publishers-loop-and-thousands-of-connections) | small-batches |
| 79 | [Tiny batches again, and what holds a closed loop](small-batches.md#79-tiny-batches-again-and-what-holds-a-closed-loop) | small-batches |
| 81 | [What a reading of the finished code found](reviews.md#81-what-a-reading-of-the-finished-code-found) | reviews |
| 82 | [Who serves a stripe, and how many are under way](filtered-reads.md#82-who-serves-a-stripe-and-how-many-are-under-way) | filtered-reads |
| 83 | [Measuring the read side](reading-the-log.md#83-measuring-the-read-side) | reading-the-log |
| 85 | [Three ways in which the Kafka listener gave a wrong answer or lost records](kafka-producers.md#85-three-ways-in-which-the-kafka-listener-gave-a-wrong-answer-or-lost-records) | kafka-producers |
| 86 | [What a new user's awkward input found](reviews.md#86-what-a-new-users-awkward-input-found) | reviews |
| 87 | [Running the tests side by side](fault-tests.md#87-running-the-tests-side-by-side) | fault-tests |
| 90 | [Where the tail comes from, on disk](main-job.md#90-where-the-tail-comes-from-on-disk) | main-job |
| 91 | [A new leader's cold code](cold-code.md#91-a-new-leaders-cold-code) | cold-code |
| 95 | [Filtered readers of a log that needs hundreds of relays](filtered-reads.md#95-filtered-readers-of-a-log-that-needs-hundreds-of-relays) | filtered-reads |
| 96 | [Many groups and tiny batches: pacing, windows and names](reading-the-log.md#96-many-groups-and-tiny-batches-pacing-windows-and-names) | reading-the-log |
| 100 | [Queueing near capacity](flow-control.md#100-queueing-near-capacity) | flow-control |
| 101 | [The old code and the new on the same machines](flow-control.md#101-the-old-code-and-the-new-on-the-same-machines) | flow-control |
| 102 | [Why all readers stalled together](epoch-log.md#102-why-all-readers-stalled-together) | epoch-log |
| 103 | [Waking without history](epoch-log.md#103-waking-without-history) | epoch-log |
| 104 | [A few full brokers among many](flow-control.md#104-a-few-full-brokers-among-many) | flow-control |
| 105 | [Slices and epochs are encoded once](allocation.md#105-slices-and-epochs-are-encoded-once) | allocation |
| 106 | [Wake-ups and copies: little was left to remove](commit-latency.md#106-wake-ups-and-copies-little-was-left-to-remove) | commit-latency |
| 110 | [Forgetting a Kafka producer without trusting a clock](kafka-producers.md#110-forgetting-a-kafka-producer-without-trusting-a-clock) | kafka-producers |
| 111 | [Groups that skipped or stayed, and a search that guessed](groups.md#111-groups-that-skipped-or-stayed-and-a-search-that-guessed) | groups |
| 120 | [The two seconds under a deaf leader](failure-detection.md#120-the-two-seconds-under-a-deaf-leader) | failure-detection |
| 121 | [Repair beside appends, on a disk with slow syncs](background-work.md#121-repair-beside-appends-on-a-disk-with-slow-syncs) | background-work |
| 122 | [Looking for leaks after epochs left the heap](allocation.md#122-looking-for-leaks-after-epochs-left-the-heap) | allocation |
| 125 | [A second look at forgetting and searching](kafka-producers.md#125-a-second-look-at-forgetting-and-searching) | kafka-producers |
| 126 | [Caches that outgrew the node](memory.md#126-caches-that-outgrew-the-node) | memory |
| 127 | [A Kafka commit that was undone](kafka-groups.md#127-a-kafka-commit-that-was-undone) | kafka-groups |
| 130 | [Binding clients to a history](recovery.md#130-binding-clients-to-a-history) | recovery |
| 131 | [Going on after lost segments](recovery.md#131-going-on-after-lost-segments) | recovery |
| 132 | [Backing up a running cluster](recovery.md#132-backing-up-a-running-cluster) | recovery |
| 135 | [Settings that belong to the cluster](cluster-settings.md#135-settings-that-belong-to-the-cluster) | cluster-settings |
| 136 | ["Ready" is proven, not inferred](monitoring.md#136-ready-is-proven-not-inferred) | monitoring |
| 137 | [Host names with several addresses, and timeouts that break a node](cluster-settings.md#137-host-names-with-several-addresses-and-timeouts-that-break-a-node) | cluster-settings |
| 138 | [Deleting a topic that holds no messages](kafka-partitions.md#138-deleting-a-topic-that-holds-no-messages) | kafka-partitions |
| 140 | [What the log holds of each topic and partition](kafka-partitions.md#140-what-the-log-holds-of-each-topic-and-partition) | kafka-partitions |
| 141 | [Lag in a group's own messages](groups.md#141-lag-in-a-groups-own-messages) | groups |
| 145 | [Fencing Kafka producers that have no id](kafka-producers.md#145-fencing-kafka-producers-that-have-no-id) | kafka-producers |
| 146 | [Kafka's topic settings, and groups that looked empty](kafka-settings-and-errors.md#146-kafkas-topic-settings-and-groups-that-looked-empty) | kafka-settings-and-errors |
| 147 | [What Kafka's clients do with our errors](kafka-settings-and-errors.md#147-what-kafkas-clients-do-with-our-errors) | kafka-settings-and-errors |
| 150 | [Damage that nobody met, and a status that was wrong about full disks](catalog-and-repair.md#150-damage-that-nobody-met-and-a-status-that-was-wrong-about-full-disks) | catalog-and-repair |
| 151 | [Owning the space to vote, start, read and trim](full-disks.md#151-owning-the-space-to-vote-start-read-and-trim) | full-disks |
| 155 | [A refused message costs only itself](refusals-and-resuming.md#155-a-refused-message-costs-only-itself) | refusals-and-resuming |
| 156 | [Resuming only with the same input](refusals-and-resuming.md#156-resuming-only-with-the-same-input) | refusals-and-resuming |
| 157 | [Committing a chosen position while keys move](groups.md#157-committing-a-chosen-position-while-keys-move) | groups |
| 160 | [Ending a node's access, and declaring a log once](security.md#160-ending-a-nodes-access-and-declaring-a-log-once) | security |
| 161 | [One budget for memory](memory.md#161-one-budget-for-memory) | memory |
| 165 | [Measuring traffic that arrives one message at a time](benchmark.md#165-measuring-traffic-that-arrives-one-message-at-a-time) | benchmark |
| 170 | [As few writers as the load needs](commit-latency.md#170-as-few-writers-as-the-load-needs) | commit-latency |
| 171 | [One signal of delay for publishers](flow-control.md#171-one-signal-of-delay-for-publishers) | flow-control |
| 180 | [Filtered reads at the cost of the bytes that are wanted](filtered-reads.md#180-filtered-reads-at-the-cost-of-the-bytes-that-are-wanted) | filtered-reads |
| 181 | [Leaving a slow relay or index server](reading-the-log.md#181-leaving-a-slow-relay-or-index-server) | reading-the-log |
| 190 | [The roofline of an acknowledgement](commit-latency.md#190-the-roofline-of-an-acknowledgement) | commit-latency |
| 191 | [Shards on the leader's thread, syncs on the follower's, and paced rounds](commit-latency.md#191-shards-on-the-leaders-thread-syncs-on-the-followers-and-paced-rounds) | commit-latency |
| 192 | [Warming a node up before it joins](cold-code.md#192-warming-a-node-up-before-it-joins) | cold-code |
| 200 | [The write path's roofline](disk-writes.md#200-the-write-paths-roofline) | disk-writes |
| 201 | [A journal for small appends, and syncing on the lane's own loop](disk-writes.md#201-a-journal-for-small-appends-and-syncing-on-the-lanes-own-loop) | disk-writes |
| 202 | [The main job's tail, again](main-job.md#202-the-main-jobs-tail-again) | main-job |
| 210 | [Hedged writes](slow-replicas.md#210-hedged-writes) | slow-replicas |
| 211 | [One budget for work that can wait, and copies that go far](background-work.md#211-one-budget-for-work-that-can-wait-and-copies-that-go-far) | background-work |
| 220 | [Slow leaders and broken links](failure-detection.md#220-slow-leaders-and-broken-links) | failure-detection |
| 221 | [The leader's copies of each descriptor](epoch-log.md#221-the-leaders-copies-of-each-descriptor) | epoch-log |
| 230 | [Auditing the new promises](fault-tests.md#230-auditing-the-new-promises) | fault-tests |
| 240 | [One command for a run on many machines](benchmark.md#240-one-command-for-a-run-on-many-machines) | benchmark |
| 250 | [Two things that went wrong on full disks](full-disks.md#250-two-things-that-went-wrong-on-full-disks) | full-disks |
| 251 | [Kafka's replays without a barrier for each fetch](kafka-partitions.md#251-kafkas-replays-without-a-barrier-for-each-fetch) | kafka-partitions |
| 255 | [Readers that catch up just after the load stops](background-work.md#255-readers-that-catch-up-just-after-the-load-stops) | background-work |
| 256 | [A ratio that had become chance](cluster-view.md#256-a-ratio-that-had-become-chance) | cluster-view |
| 260 | [Large runs with readers and failures](many-machines.md#260-large-runs-with-readers-and-failures) | many-machines |
| 261 | [The figures for scale at release 0.1](many-machines.md#261-the-figures-for-scale-at-release-01) | many-machines |
| 270 | [Figures of the second release, and of the first](main-job.md#270-figures-of-the-second-release-and-of-the-first) | main-job |
| 276 | [Looking for what lengthened the main job's tail](main-job.md#276-looking-for-what-lengthened-the-main-jobs-tail) | main-job |
| 277 | [One switch for an upgrade, and tags that outlive names](upgrades.md#277-one-switch-for-an-upgrade-and-tags-that-outlive-names) | upgrades |
| 278 | [Noise held repair at its floor](background-work.md#278-noise-held-repair-at-its-floor) | background-work |
| 290 | [Few writers under a heavy load, on one machine](main-job.md#290-few-writers-under-a-heavy-load-on-one-machine) | main-job |
| 291 | [The collector's pauses under single messages](allocation.md#291-the-collectors-pauses-under-single-messages) | allocation |
| 292 | [Old messages were summarized a few dozen at a time](kafka-partitions.md#292-old-messages-were-summarized-a-few-dozen-at-a-time) | kafka-partitions |
| 293 | [A lost wake-up, and a starved repair](reading-the-log.md#293-a-lost-wake-up-and-a-starved-repair) | reading-the-log |
| 295 | [The figures with few writers on one machine](main-job.md#295-the-figures-with-few-writers-on-one-machine) | main-job |
| 300 | [Telling Kafka's consumers of a new history](kafka-partitions.md#300-telling-kafkas-consumers-of-a-new-history) | kafka-partitions |
| 301 | [What to say when a loss to a trim cannot be known](kafka-partitions.md#301-what-to-say-when-a-loss-to-a-trim-cannot-be-known) | kafka-partitions |
| 302 | [Which listener leads a partition](kafka-partitions.md#302-which-listener-leads-a-partition) | kafka-partitions |
| 303 | [Deleting a topic that Kafka's clients have used](kafka-partitions.md#303-deleting-a-topic-that-kafkas-clients-have-used) | kafka-partitions |
| 304 | [The memory of summaries and of the Kafka listener's tables](memory.md#304-the-memory-of-summaries-and-of-the-kafka-listeners-tables) | memory |
| 305 | [Does a listener read only what it needs?](kafka-partitions.md#305-does-a-listener-read-only-what-it-needs) | kafka-partitions |
| 306 | [Never out of range on a doubt, and retention waits to remove the doubt](kafka-partitions.md#306-never-out-of-range-on-a-doubt-and-retention-waits-to-remove-the-doubt) | kafka-partitions |
| 307 | [A recovery of voters during an upgrade](recovery.md#307-a-recovery-of-voters-during-an-upgrade) | recovery |
| 308 | [The lag of a group with limited rights](groups.md#308-the-lag-of-a-group-with-limited-rights) | groups |
| 310 | [Telling readers of release 0.1 of a new history](recovery.md#310-telling-readers-of-release-01-of-a-new-history) | recovery |
| 311 | [A trim that restarts a stopped log](recovery.md#311-a-trim-that-restarts-a-stopped-log) | recovery |
| 312 | [A batch that is ordered after it was split, and lines that cannot be checked](refusals-and-resuming.md#312-a-batch-that-is-ordered-after-it-was-split-and-lines-that-cannot-be-checked) | refusals-and-resuming |
| 313 | [What was still outside the memory budget](memory.md#313-what-was-still-outside-the-memory-budget) | memory |
| 320 | [Choosing brokers near capacity](flow-control.md#320-choosing-brokers-near-capacity) | flow-control |
| 321 | [Throttling only queues](flow-control.md#321-throttling-only-queues) | flow-control |
| 322 | [Who feeds epochs at 25 and 50 nodes](epoch-log.md#322-who-feeds-epochs-at-25-and-50-nodes) | epoch-log |
| 340 | [Why 725 nodes did not form](many-machines.md#340-why-725-nodes-did-not-form) | many-machines |
| 341 | [What limits brokers on separate machines](many-machines.md#341-what-limits-brokers-on-separate-machines) | many-machines |
| 342 | [A reader that is behind many brokers](reading-the-log.md#342-a-reader-that-is-behind-many-brokers) | reading-the-log |
| 343 | [A shard's new owner waited for the archive](shard-takeover.md#343-a-shards-new-owner-waited-for-the-archive) | shard-takeover |
| 344 | [The large runs again](many-machines.md#344-the-large-runs-again) | many-machines |
| 360 | [What a reader with limited rights may learn](filtered-reads.md#360-what-a-reader-with-limited-rights-may-learn) | filtered-reads |
| 361 | [Three hundred clients of single messages](filtered-reads.md#361-three-hundred-clients-of-single-messages) | filtered-reads |
| 362 | [A relay that loses packets](reading-the-log.md#362-a-relay-that-loses-packets) | reading-the-log |
| 363 | [Huge batches in stripes, and replays of a rare topic](filtered-reads.md#363-huge-batches-in-stripes-and-replays-of-a-rare-topic) | filtered-reads |
| 380 | [Auditing what happens at the trim point](fault-tests.md#380-auditing-what-happens-at-the-trim-point) | fault-tests |
| 381 | [The audit after the last fixes](fault-tests.md#381-the-audit-after-the-last-fixes) | fault-tests |
