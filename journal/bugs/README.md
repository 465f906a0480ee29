# Bugs

Each file says how the bug showed and its cause. For a fixed bug it also gives the fix, its test and its cost.

## Open, in whole or in part

Each has a line under the known issues of the [README](../../README.md#known-issues) or the [manual](../../docs/known-issues.md). Some have an `@ExpectedToFail` test, and many have no test yet.

| Bug | What happened |
| --- | --- |
| [moves-split-crowds-at-full-size](moves-split-crowds-at-full-size.md) | Near the peak, readers' moves have heads gather twice, and publishers fall behind |
| [restarted-voter-is-slow-on-full-cores](restarted-voter-is-slow-on-full-cores.md) | On processors that others fill, a restarted voter takes 15 to 20 s to vote again |
| [group-crosses-recoverys-hole-untold](group-crosses-recoverys-hole-untold.md) | A group that stands below a recovery's holes passes them with no error |
| [stress-many-late-groups-hide-every-alert](stress-many-late-groups-hide-every-alert.md) | When many groups are behind, status and the metrics show none as behind |
| [use-dead-reader-of-table-stops-looking-behind](use-dead-reader-of-table-stops-looking-behind.md) | A dead reader of a compacted topic stops looking behind, so no alert fires |
| [use-lag-of-compacted-topic-is-called-exact](use-lag-of-compacted-topic-is-called-exact.md) | A group's lag counts what compaction has dropped, and is called exact |
| [use-stopped-pool-is-blamed-on-a-message](use-stopped-pool-is-blamed-on-a-message.md) | A pool that was stopped in good order is blamed on a message that none of it saw |
| [fixes-dead-upgrade-leaves-aborted-bytes-for-good](fixes-dead-upgrade-leaves-aborted-bytes-for-good.md) | Until the leader has counted them again, segments that a transaction held during the upgrade to 0.7 count as empty |
| [limited-readers-download-twice-from-thin-nodes](limited-readers-download-twice-from-thin-nodes.md) | Readers with limited rights download some messages two or three times if the nodes' links are thin |
| [repair-delays-acks-on-thin-links](repair-delays-acks-on-thin-links.md) | On thin links, repair delays acknowledgements two to four times |
| [report-connect-fails-behind-silent-servers](report-connect-fails-behind-silent-servers.md) | `Weft.connect` fails on a healthy cluster if the first four of its servers are silent |
| [read-late-crowd-starves-publishers](read-late-crowd-starves-publishers.md) | A crowd of late readers fills the brokers' links, and publishes time out |
| [direct-readers-lag-on-busy-links](direct-readers-lag-on-busy-links.md) | Direct readers on busy links are now and then over 50 ms behind |
| [members-settle-slowly-across-zones](members-settle-slowly-across-zones.md) | Members whose zone has too little room take 20 s to settle in others |
| [use-retrying-workers-repeat-jobs-when-one-joins](use-retrying-workers-repeat-jobs-when-one-joins.md) | `RetryingWorker` repeats hundreds of jobs, out of their keys' order, when a worker joins |
| [record-new-topics-on-full-disks-stop-the-root](record-new-topics-on-full-disks-stop-the-root.md) | If the disks of most voters are full but the leader's is not, new topics can outgrow the room that is kept for the root's log, and stop the root |
| [fixes-txn-streams-restart-waits-for-its-own-transaction](fixes-txn-streams-restart-waits-for-its-own-transaction.md) | After a crash between its offsets and its commit, a restarted kafkajs program waits until its old transaction times out |
| [kafka-transaction-errors](../kafka-transaction-errors.md) | If Weft aborts a transaction between Streams' offsets and its commit, that thread ends. Its output stays exact |
| [record-kept-message-blocks-trim-of-full-disks](record-kept-message-blocks-trim-of-full-disks.md) | One kept message can make full disks impossible to trim |
| [held-batches-trickle-through-a-small-ring](held-batches-trickle-through-a-small-ring.md) | After an outage, held batches get through at one ringful a second |
| [backlog-grows-after-a-loss-on-full-links](backlog-grows-after-a-loss-on-full-links.md) | After a broker's loss, links that are 86% full may not keep up |
| [standby-same-disks-never-catch-up](standby-same-disks-never-catch-up.md) | A standby with the primary's disks never caught up after the log had turned over |
| [standby-promotion-undeletes](standby-promotion-undeletes.md) | A promotion brought back messages that had just expired |
| [standby-stays-behind-on-full-links](standby-stays-behind-on-full-links.md) | On links that are 90% full, a standby is slow to catch up, and delays publishers |
| [fourth-own-purge-refused-after-listener-stops](fourth-own-purge-refused-after-listener-stops.md) | After a partition's leader has moved, librdkafka's deletion of all its records can fail once because of the client's own earlier one |
| [groups-key-or-until-reader-told-falsely](groups-key-or-until-reader-told-falsely.md) | A reader of one key, or with an end, can be stopped by a trim of messages that it would never return |
| [groups-share-told-of-message-hidden-before](groups-share-told-of-message-hidden-before.md) | A reader of a share of the keys gets `TrimmedException` for a message that was hidden before it began |
| [kafka-held-change-on-open-connection](kafka-held-change-on-open-connection.md) | A Kafka admin call that the network holds up, while its connection stays open, can undo a later change if its client repeats no refused call |
| [kafka-held-up-request-lands-late](kafka-held-up-request-lands-late.md) | Without idempotence, librdkafka's held-up request is stored after later records if the producer first hears of a move on a new connection |
| [kafka-batch-lands-in-recreated-topic](kafka-batch-lands-in-recreated-topic.md) | A Kafka batch that races its topic's re-creation gets an error, yet is read in another partition |
| [tools-forced-trim-hides-compacted-topic-from-kafka](tools-forced-trim-hides-compacted-topic-from-kafka.md) | After a forced trim's loss, new Kafka consumers of a kept topic begin after it |
| [kafka-transactional-send-told-low-offset](kafka-transactional-send-told-low-offset.md) | A send in a Kafka transaction is told too low an offset if its partition is shared |
| [kafka-consumer-in-gap-never-at-end](kafka-consumer-in-gap-never-at-end.md) | After a recovery, librdkafka at an offset beyond the last record is not told that it is at the end |
| [kafka-idle-tools-reset-fails-once](kafka-idle-tools-reset-fails-once.md) | A reset by librdkafka's admin client can fail once if its connection has been idle since before the group's last commit |
| [kafka-java-admin-a-second-away-never-deletes](kafka-java-admin-a-second-away-never-deletes.md) | Over a link with a round trip of a second or more, Java's Kafka admin client cannot make some deletions |
| [kafka-short-lived-producers-use-up-names](kafka-short-lived-producers-use-up-names.md) | Thirty runs of a short job with an idempotent Kafka producer use up the names, and new producers are refused for hours |
| [kafka-topic-listing-repeats-nodes](kafka-topic-listing-repeats-nodes.md) | After listeners change, librdkafka's next listing of topics can repeat brokers, some at another's address |
| [old-conditions-stall-after-takeover](publishing/old-conditions-stall-after-takeover.md) | After a takeover, conditions with old positions wait for seconds |
| [too-old-conditions-refused-slowly](too-old-conditions-refused-slowly.md) | Where the voters are far apart, conditions that are too old are refused at about one a second |
| [old-lone-voter-starts-own-root](old-lone-voter-starts-own-root.md) | After f was raised from 0, the old voter on a disk image from before starts a root of its own if no other node reaches it |
| [lost-rack-stalls-450-brokers](lost-rack-stalls-450-brokers.md) | On 450 busy brokers, a lost rack stalls publishers for seconds |
| [readers-stay-behind-on-uneven-relays](readers-stay-behind-on-uneven-relays.md) | Among 64 uneven relays, some readers stayed 10 s behind for minutes |
| [order-even-overload-moves-roles](order-even-overload-moves-roles.md) | On equally thin links that ordering itself fills, the lead and shards move, and running nodes are declared dead |
| [recovery-reader-told-of-false-loss](recovery-reader-told-of-false-loss.md) | After a recovery, a reader below the brokers' first position was told of a loss that it did not have |
| [retention-lags-through-constant-restarts](retention-lags-through-constant-restarts.md) | Retention lags by several seconds while reads are slow and the leader restarts every second |
| [retest-java-admin-without-retries-fails](retest-java-admin-without-retries-fails.md) | Java's Kafka admin client with `retries=0` fails a change on a connection that was idle while its topic or group changed |
| [replaced-value-from-before-upgrade-stays](replaced-value-from-before-upgrade-stays.md) | If a floor hid a key's newer value before format 6 and the log has trimmed it, an older value in another partition stays |
| [bucket-device-clone-deletes-objects](bucket-device-clone-deletes-objects.md) | A clone of an idle cluster's whole machines, at the same addresses, can delete that cluster's objects |
| [rights-kafka-flood-fails-stored-records](rights-kafka-flood-fails-stored-records.md) | Under a lasting flood over its quota, Kafka's producer reports many stored records as failed |

## Limits, and other programs' behaviour

What remains of these comes from a client, or from a bound or a rule that the manual states. Each keeps a test that is expected to fail.

| Bug | What happened | Stated in |
| --- | --- | --- |
| [held-request-lands-after-later-record](kafka/held-request-lands-after-later-record.md) | Without idempotence, a request that the network held landed after a later record | [Order](../../docs/kafka-limits.md#order). Kafka does the same |
| [leaders-churn-when-starved](cluster/leaders-churn-when-starved.md) | When all voters were short of processors, the lead kept changing |
| [librdkafka-one-in-flight-reordered](kafka/librdkafka-one-in-flight-reordered.md) | librdkafka with `max.in.flight=1` gets a record stored after later ones when a listener pauses | [Order](../../docs/kafka-limits.md#order) |
| [kafkajs-equal-sends-lost-at-restart](kafkajs/kafkajs-equal-sends-lost-at-restart.md) | An idempotent kafkajs lost an acknowledged record after a restart, if its records were equal | [kafkajs](../../docs/kafka-limits.md#kafkajs). The loss is fixed, but a retry can fail |
| [kafkajs-stays-at-hung-home](kafkajs/kafkajs-stays-at-hung-home.md) | kafkajs stays at a home that hangs | [kafkajs](../../docs/kafka-limits.md#kafkajs) |
| [kafka-producers-use-up-names](kafka/kafka-producers-use-up-names.md) | Kafka producers that had gone used up the names that Weft's own publishers need | [Forgotten producers](../../docs/kafka-limits.md#forgotten-producers) |

## Not reproduced

| Bug | What happened |
| --- | --- |
| [starved-tls-cluster-answers-no-command](starved-tls-cluster-answers-no-command.md) | On starved processors, a cluster with TLS answered no command |
| [held-offset-removal-passes-under-load](held-offset-removal-passes-under-load.md) | A held-up removal of Kafka offsets was answered on a busy machine |
| [two-answers-seen-once](two-answers-seen-once.md) | A superseded primary did not answer a publish, and an abort amid an outage got a fatal error |
| [interop-checks-fail-now-and-then](testing/interop-checks-fail-now-and-then.md) | Two checks with other people's Kafka clients each failed once |
| [key-sharing-violation-unexplained](reading/key-sharing-violation-unexplained.md) | One overloaded run of groups that share keys reported a broken promise, and its record was lost |
| [restore-revokes-shared-key](rights/restore-revokes-shared-key.md) | A restore was suspected of revoking a shared key that an absent node still needs |
| [shared-group-stands-after-takeover](shared-group-stands-after-takeover.md) | In two overloaded runs with relays, groups stood short of the end for 10 s after half their members had left |
| [sealed-copies-differ](storage/sealed-copies-differ.md) | Sealed copies of a segment differed between nodes |
| [seek-after-trim-keeps-position-past-end](reading/seek-after-trim-keeps-position-past-end.md) | The seek that follows a trim was suspected of keeping a position past the end of the log |

## Fixed in 0.7

| Bug | What happened |
| --- | --- |
| [fled-server-is-filled-again](fled-server-is-filled-again.md) | Readers were sent back to a full server every ten seconds |
| [lost-zone-waits-for-silent-owner](lost-zone-waits-for-silent-owner.md) | After a zone was lost with the leader, a shard there stood for two more pings |
| [held-probe-makes-avoided-broker-silent](held-probe-makes-avoided-broker-silent.md) | A client left a running broker when one link and its probe were both held up |
| [restart-repair-crawls-beside-any-publisher](restart-repair-crawls-beside-any-publisher.md) | Beside any publisher, repair copied 80 KB in a round trip |
| [pausing-brokers-declared-dead](pausing-brokers-declared-dead.md) | In large clusters, running nodes were declared dead for pauses of under a second |
| [restart-tls-readers-keep-cluster-down](restart-tls-readers-keep-cluster-down.md) | With TLS, 400 reading clients keep a restarted cluster down until they are stopped |
| [large-files-stall-publishers](large-files-stall-publishers.md) | With large files, a publisher seemed to stall for seconds while no sync did |
| [read-late-readers-bypass-idle-relays](read-late-readers-bypass-idle-relays.md) | Late readers of a topic crowd the brokers and lose ground, while the relays stay idle |
| [read-readers-never-leave-full-relays](read-readers-never-leave-full-relays.md) | Readers never leave a relay whose link is full, and fall out of retention |
| [read-top-relay-overloads-on-equal-links](read-top-relay-overloads-on-equal-links.md) | On equal links with room in all, the top relay is overloaded and readers fall out of retention |
| [pull-keeps-room-without-credit](pull-keeps-room-without-credit.md) | A pull with no credit could keep the room for a large frame |
| [thin-member-hands-out-messages-after-their-commit](thin-member-hands-out-messages-after-their-commit.md) | A member whose node was silent handed out messages that others had taken over |
| [thin-member-that-drops-lost-work-never-rejoins](thin-member-that-drops-lost-work-never-rejoins.md) | An evicted member that drops its lost work never joins again |
| [thin-one-hung-node-fails-new-readers](thin-one-hung-node-fails-new-readers.md) | With one node hung, new readers that begin there wait a minute and fail |
| [thin-long-blocking-job-is-repeated](thin-long-blocking-job-is-repeated.md) | A job that blocks for longer than the client's timeout is done two or three times |
| [thin-slow-uplink-stops-named-publisher](thin-slow-uplink-stops-named-publisher.md) | On an uplink of 2 Mbit/s, a named publisher with a backlog stores almost nothing, and stops |
| [stress-early-batches-starve-named-publishers](stress-early-batches-starve-named-publishers.md) | Early batches fill a node's memory for HTTP, so the batches that they wait for are refused |
| [record-trim-of-full-disks-runs-out-of-reserve](record-trim-of-full-disks-runs-out-of-reserve.md) | A trim of full disks can run out of room for a kept topic's copy |
| [record-full-disks-refuse-repeat-of-stored-batch](record-full-disks-refuse-repeat-of-stored-batch.md) | On full disks, the repeat of a stored POST is told that it is lost |
| [record-forced-trim-brings-back-deleted-keys](record-forced-trim-brings-back-deleted-keys.md) | A forced trim past a stuck archive brings older values back |
| [ops-recovery-hangs-on-racks-min](ops-recovery-hangs-on-racks-min.md) | With `racks.min=2` and one rack left, a recovery hangs and blames the brokers' room |
| [ops-racks-min-accepted-and-ignored](ops-racks-min-accepted-and-ignored.md) | `racks.min=2` is accepted and shown where it has no effect |
| [thin-open-streams-cross-a-recovery-untold](thin-open-streams-cross-a-recovery-untold.md) | Readers and members over HTTP go on through a recovery with no error |
| [thin-reader-opened-at-start-misses-restore](thin-reader-opened-at-start-misses-restore.md) | A reader that opens while its node starts has no history, and skips messages after a restore |
| [tools-lag-omits-messages-that-a-recovery-kept](tools-lag-omits-messages-that-a-recovery-kept.md) | After a recovery, a group's exact lag left out archived messages |
| [fixes-txn-kafka-transaction-and-deletion-wait-for-each-other](fixes-txn-kafka-transaction-and-deletion-wait-for-each-other.md) | A Kafka transaction and a topic's deletion waited for each other |
| [fixes-keep-third-cluster-detaches-standby-at-promotion](fixes-keep-third-cluster-detaches-standby-at-promotion.md) | A retired cluster's answer made a healthy standby refuse its promotion, for good |
| [fixes-txn-streams-restart-waits-for-its-own-transaction](fixes-txn-streams-restart-waits-for-its-own-transaction.md) | A restarted Streams program waited for its own transaction |
| [report-flink-savepoint-refused-after-a-day](report-flink-savepoint-refused-after-a-day.md) | A Flink job that had ever crashed could not start from its savepoint after a day |
| [report-flink-checkpoint-waits-for-its-own-memory](report-flink-checkpoint-waits-for-its-own-memory.md) | Flink's checkpoint waited for memory that only its own commit would free |
| [kafka-closed-producers-use-up-transactions-memory](kafka-closed-producers-use-up-transactions-memory.md) | Finished jobs with transactional ids of their own locked new producers out |
| [keep-purged-compacted-topic-still-delivered](keep-purged-compacted-topic-still-delivered.md) | A compacted topic that Kafka's `DeleteRecords` had emptied was still delivered to Weft's readers |
| [bare-kafka-offset-reads-another-history](bare-kafka-offset-reads-another-history.md) | After a restore, a Kafka offset with no leader epoch skipped records of the new history |
| [record-new-topics-on-full-disks-stop-the-root](record-new-topics-on-full-disks-stop-the-root.md) | Creating topics on full disks stopped the root |
| [tools-recovery-keeps-commits-of-forgotten-transactions](tools-recovery-keeps-commits-of-forgotten-transactions.md) | A recovery kept a group's commits of forgotten transactions |
| [tools-forced-trim-empties-archived-topic](tools-forced-trim-empties-archived-topic.md) | A forced trim deleted a kept topic's messages that the object store had |
| [tools-forced-trim-hides-compacted-topic-from-kafka](tools-forced-trim-hides-compacted-topic-from-kafka.md) | A forced trim hid a topic that had lost nothing from new Kafka consumers |
| [record-setting-undone-during-copy-doubles-messages](record-setting-undone-during-copy-doubles-messages.md) | A setting that was undone during a slow copy archived messages twice |
| [fixes-keep-recovery-sends-idle-kafka-group-out-of-range](fixes-keep-recovery-sends-idle-kafka-group-out-of-range.md) | A recovery set a transactional Kafka group back to offset 0, so its consumers skipped every kept record |
| [product-running-consumer-passes-forced-trim](product-running-consumer-passes-forced-trim.md) | After a forced trim, a Kafka consumer of a compacted topic skipped a record that was kept |
| [txn-commits-on-full-disks-stop-the-root](txn-commits-on-full-disks-stop-the-root.md) | Large commits on full disks stopped the root |
| [txn-commit-acknowledged-on-one-copy](txn-commit-acknowledged-on-one-copy.md) | A commit was acknowledged although its messages had lost a copy |
| [record-fenced-commit-is-unknown-at-once](record-fenced-commit-is-unknown-at-once.md) | A replaced worker's commit ended unknown at once |
| [kafka-repeated-offsets-end-the-producer](kafka-repeated-offsets-end-the-producer.md) | A transaction that sent the same offsets 269 times ended its producer |
| [txn-aborted-bytes-trim-acknowledged](txn-aborted-bytes-trim-acknowledged.md) | Aborting a large transaction had retention delete acknowledged messages |
| [keep-conflicts-trim-acknowledged](keep-conflicts-trim-acknowledged.md) | Conditional publishes that conflicted had retention delete acknowledged messages |
| [standby-promotion-trims-what-it-had](standby-promotion-trims-what-it-had.md) | A standby that was promoted while it caught up deleted the log that it had |
| [fixes-dead-standby-stores-fillers](fixes-dead-standby-stores-fillers.md) | A new standby stored the primary's fillers in full, and filled disks that the primary fitted on |
| [txn-large-transaction-leaves-disks-full](txn-large-transaction-leaves-disks-full.md) | A large transaction filled the disks unhindered, and they stayed full after its abort |
| [report-spring-skips-input-at-rebalance](report-spring-skips-input-at-rebalance.md) | Spring's transactional listener skipped input when a member joined |
| [report-topic-deletion-loses-flinks-other-records](report-topic-deletion-loses-flinks-other-records.md) | Deleting one topic made Flink lose checkpointed records of another |
| [txn-deletion-blocks-the-commit-it-waits-for](txn-deletion-blocks-the-commit-it-waits-for.md) | A topic's deletion blocked the commit that it waited for |
| [ops-recovery-drops-log-that-disks-have](ops-recovery-drops-log-that-disks-have.md) | After a recovery of voters, that of a lost segment deleted all the log before it |
| [record-old-voter-after-raise-reuses-positions](record-old-voter-after-raise-reuses-positions.md) | After a raise of f from 0, one old disk acknowledged positions a second time |
| [stress-one-reader-of-compressed-batches-stops-every-node](stress-one-reader-of-compressed-batches-stops-every-node.md) | A filtered reader of well-compressed batches ran every small node out of memory |
| [report-python-member-hangs-at-exit](report-python-member-hangs-at-exit.md) | A Python program with a busy member never exited |
| [thin-cancelled-wait-cuts-members-callback](thin-cancelled-wait-cuts-members-callback.md) | A cancelled wait cut a Python member's callback short, and a loss went untold |
| [thin-long-bookmark-dropped-false-loss](thin-long-bookmark-dropped-false-loss.md) | HTTP cut a long bookmark to its position, and its reader was told of a false loss |
| [thin-proxys-json-error-says-nothing-stored](thin-proxys-json-error-says-nothing-stored.md) | A proxy's error in JSON made a publisher say for certain that a stored message was not stored |
| [thin-read-of-compacted-topic-lacks-live-keys](thin-read-of-compacted-topic-lacks-live-keys.md) | A finished read in Python or Node.js lacked live keys of a compacted topic |
| [use-certificate-files-refused-at-start](use-certificate-files-refused-at-start.md) | A node refused certificate files with a byte order mark, or with their key |
| [stranded-leader-takes-follower-for-dead](stranded-leader-takes-follower-for-dead.md) | A leader whose links lost large packets kept the lead, if one follower never got a beat |
| [thinning-reads-epochs-for-a-few-batches](thinning-reads-epochs-for-a-few-batches.md) | Brokers read the epoch archive over full links, to free a few batches that were sent twice |
| [waiting-cluster-spends-its-cores-on-handshakes](waiting-cluster-spends-its-cores-on-handshakes.md) | Clients and voters dialed waiting nodes so often that a start on few cores took over 30 s |
| [keep-kafka-gets-deleted-keys-after-store-outage](keep-kafka-gets-deleted-keys-after-store-outage.md) | A Kafka consumer that started while the object store was away was left with deleted keys |
| [keep-added-partitions-drop-kafkas-last-record](keep-added-partitions-drop-kafkas-last-record.md) | After partitions were added, compaction dropped a partition's last record of a key for Kafka's consumers |
| [reused-offset-resets-commit](reused-offset-resets-commit.md) | After a forced trim or a recovery, a Kafka commit that has lost nothing is out of range if a lost record has taken its number |
| [model-recovery-hides-trim-from-kafka](model-recovery-hides-trim-from-kafka.md) | After a recovery that loses the topic index's counts, a Kafka consumer was not told of an earlier trim |
| [kafka-late-batch-joins-next-transaction](kafka-late-batch-joins-next-transaction.md) | A delayed batch of an aborted Kafka transaction was committed in place of a confirmed one |
| [kafka-kafkajs-commits-twice-after-abort](kafka-kafkajs-commits-twice-after-abort.md) | After one abort, kafkajs's transactions held records twice |
| [kafka-librdkafka-abort-hangs-after-abort](kafka-librdkafka-abort-hangs-after-abort.md) | librdkafka's abort hung for a minute if it followed another |
| [kafka-kafkajs-commit-fails-when-listener-restarts](kafka-kafkajs-commit-fails-when-listener-restarts.md) | kafkajs could not end a transaction whose listener had restarted |
| [client-mirror-never-syncs-settings](client-mirror-never-syncs-settings.md) | MirrorMaker could change no setting of a mirror, which deleted what its source kept |
| [client-mirror-refused-topic-created-bare](client-mirror-refused-topic-created-bare.md) | A compacted topic that was refused was created by its first use, and retention deleted its live keys |
| [client-pattern-matches-whole-log](client-pattern-matches-whole-log.md) | A librdkafka consumer's pattern matched `__weft_log`, so it got every topic's records |
| [kafka-late-offsets-undo-later-ones-in-transaction](kafka-late-offsets-undo-later-ones-in-transaction.md) | A delayed `TxnOffsetCommit` undid later offsets of its transaction |
| [kafka-late-reset-undoes-transactional-commits](kafka-late-reset-undoes-transactional-commits.md) | A late reset or deletion of a group undid offsets that a transaction had committed |
| [kafka-deleted-topics-transactional-offsets-stay](kafka-deleted-topics-transactional-offsets-stay.md) | A deleted topic's offsets could not be deleted if a transaction had committed them |
| [kafka-streams-timer-fires-twice-after-takeover](kafka-streams-timer-fires-twice-after-takeover.md) | Streams committed a punctuator's output twice when its task changed hands |
| [txn-repeated-begin-doubles-output](txn-repeated-begin-doubles-output.md) | A `begin` that failed took the reader back untold, so the next one doubled the output |
| [txn-abort-keeps-seek](txn-abort-keeps-seek.md) | An abort kept a seek, so the next commit skipped or repeated messages |
| [txn-finished-after-async-abort](txn-finished-after-async-abort.md) | After an aborted `commitAsync()`, `isFinished()` was still true |
| [client-streams-reset-emits-no-windows](client-streams-reset-emits-no-windows.md) | After Kafka's reset tool, Streams read all its input again and emitted no window |
| [client-group-tool-fails-after-topic-deleted](client-group-tool-fails-after-topic-deleted.md) | `kafka-consumer-groups` failed on a group that had read a deleted topic |
| [fixes-txn-kafkajs-late-batch-on-new-connection](fixes-txn-kafkajs-late-batch-on-new-connection.md) | An aborted kafkajs record was committed if its connection reached the listener late |
| [fixes-txn-kafkajs-late-copy-ends-partition-for-good](fixes-txn-kafkajs-late-copy-ends-partition-for-good.md) | After one delayed batch, a kafkajs producer could never write to its partition again |
| [fixes-txn-late-offsets-join-after-repeated-announcement](fixes-txn-late-offsets-join-after-repeated-announcement.md) | An aborted transaction's offsets were committed with the next, if that repeated its `AddOffsetsToTxn` |

## Fixed in 0.6

| Bug | What happened |
| --- | --- |
| [failback-done-but-refused](failback-done-but-refused.md) | A failback that had been made was reported as refused |
| [last-copies-wait-for-repair-round](last-copies-wait-for-repair-round.md) | In a large cluster, segments with one copy left waited for all other repairs |
| [kafka-late-beginning-hides-commit](kafka-late-beginning-hides-commit.md) | A held beginning had an abort confirmed after its commit |
| [kafka-late-opening-fences-own-producer](kafka-late-opening-fences-own-producer.md) | A held `InitProducerId` fenced the producer that its repeat had opened |
| [kafka-guards-close-without-answer](kafka-guards-close-without-answer.md) | A join after its group's deletion, and a commit after a listener's stall, lost their connections unanswered |
| [lead-churns-on-450-brokers](lead-churns-on-450-brokers.md) | On 450 brokers, every new leader stalled as it began, and the lead never settled |
| [starved-shard-starts-again](starved-shard-starts-again.md) | On starved machines, a shard whose owner stalled for seconds got a new generation |
| [kafka-commit-after-switch-fatal](kafka-commit-after-switch-fatal.md) | After a switch, a Kafka group's commit at the old primary was told that its offsets were too large |
| [kafka-consumer-stalls-at-archived-hole](kafka-consumer-stalls-at-archived-hole.md) | A Kafka consumer of a kept topic stalled at a promotion's hole once that was trimmed |
| [http-at-start-gets-binary-frame](http-at-start-gets-binary-frame.md) | An HTTP request in a node's first moments was answered with a binary frame |
| [reader-reconnects-without-pause](reader-reconnects-without-pause.md) | In an outage, one reader opened over 100 connections a second |
| [groups-list-waits-for-each-group](groups-list-waits-for-each-group.md) | `weft groups list` took 47 s for 59,000 groups |
| [elections-let-quick-broker-fill-its-disk](elections-let-quick-broker-fill-its-disk.md) | After an election, a broker that took more than its share could fill its disk far beyond `retention.bytes` |
| [good-job-beside-poison-is-set-aside](good-job-beside-poison-is-set-aside.md) | A good message could reach a count of 3 before its job had run, when members came and went |
| [late-readers-close-each-others-gatherings](late-readers-close-each-others-gatherings.md) | With more filters than a head can gather at once, late readers stood still |
| [crowd-collapses-a-lane](crowd-collapses-a-lane.md) | Thousands of publishers with connections of their own carried half of what 0.5 did |
| [unreturned-messages-are-counted](unreturned-messages-are-counted.md) | Messages for which a poll had no room were counted as handed out, and good ones reached 3 |
| [subscribers-crowd-out-readers](subscribers-crowd-out-readers.md) | With little memory for filters, hundreds of readers stood still with no error |
| [long-transaction-empties-log](long-transaction-empties-log.md) | The commit of a long transaction made old bytes count as new, so `retention.bytes` trimmed recent messages |
| [small-transaction-fills-disks](small-transaction-fills-disks.md) | A small open transaction in every segment stopped `retention.bytes`, filled the disks and was not aborted |
| [python-reader-ends-after-a-timeout](python-reader-ends-after-a-timeout.md) | A Python reader ended without an error once a wait for it had timed out |
| [http-clients-cross-into-another-history](http-clients-cross-into-another-history.md) | Python's and Node's members, and publishers without a name, went on in another history |
| [node-client-changes-header-names](node-client-changes-header-names.md) | Node's client stored a header under another name |
| [late-fetches-idle-a-reader](late-fetches-idle-a-reader.md) | A reader that was behind stood idle while a few brokers were late |
| [heartbeats-to-busy-subscribers](heartbeats-to-busy-subscribers.md) | A busy subscriber got heartbeats that it did not need |
| [stale-ping-holds-pushes](reading/stale-ping-holds-pushes.md) | After any slow moment, filtered readers got their messages some ms late for good |
| [promised-answer-cuts-reader-off](promised-answer-cuts-reader-off.md) | A reader was cut off for an answer that the node had agreed to send |
| [flipped-bit-in-hello-fails-connect](flipped-bit-in-hello-fails-connect.md) | One flipped bit in a greeting failed a connect, with no retry |
| [high-peak-never-forgotten](high-peak-never-forgotten.md) | After a noisy spell, late readers could delay publishers for as long as they ran |
| [starved-cluster-replaces-its-leader](starved-cluster-replaces-its-leader.md) | Starved nodes stalled for longer with the default timeouts than with long ones |
| [member-keeps-forgotten-skip](member-keeps-forgotten-skip.md) | A running member went on skipping a message after its group had committed past it |
| [new-member-waits-for-recent-entries](new-member-waits-for-recent-entries.md) | In the simulator, a member that had just got slots waited 300 ms for the newest entries |
| [lent-loop-starves-and-deadlocks](lent-loop-starves-and-deadlocks.md) | A reader whose polls never waited got nothing, and a task in a poll could wait for itself |
| [archived-oldest-shown-as-exact](archived-oldest-shown-as-exact.md) | A group was shown to wait at exactly a message of another topic |
| [late-readers-are-paced-into-a-trap](late-readers-are-paced-into-a-trap.md) | Late readers lost ground on an idle cluster, and readers at the tail were held when a gap closed |
| [backup-refused-in-upgrade-with-bucket](backup-refused-in-upgrade-with-bucket.md) | During an upgrade from 0.4, this release's command does not back up a cluster that has an object store |
| [new-preferred-broker-is-flooded](new-preferred-broker-is-flooded.md) | A broker that became preferred under a heavy load was sent everything for a moment |
| [own-zone-slow-on-uneven-links](own-zone-slow-on-uneven-links.md) | On uneven links, publishers with their own connections waited longer in zones |
| [writer-cut-off-from-some-sends-nothing](writer-cut-off-from-some-sends-nothing.md) | A busy writer that was cut off from some brokers sent nothing to the rest |
| [readers-try-each-server-of-a-lost-zone](readers-try-each-server-of-a-lost-zone.md) | Readers waited for one server of a lost zone after another |
| [held-batches-keep-congestion](held-batches-keep-congestion.md) | After a burst, a quiet publisher waited for seconds at one flooded broker |
| [hand-over-asks-twice-on-a-choked-link](hand-over-asks-twice-on-a-choked-link.md) | A leader with a choked link needed two requests to hand over |
| [overtaken-repair-report](overtaken-repair-report.md) | A repaired copy whose report was lost was made twice, and passed for an original |
| [outside-second-unit-of-certificate-ignored](outside-second-unit-of-certificate-ignored.md) | A node's certificate with a second `OU` was refused |
| [probe-kept-reset-false-loss-again](probe-kept-reset-false-loss-again.md) | After a reset to `kept:0`, a group can be told of dropped tombstones in a topic that it adds and has never read |
| [report-blocked-log-output-hangs-shard](report-blocked-log-output-hangs-shard.md) | A node whose log output is blocked takes shards and never serves them |
| [absent-node-keeps-replaced-keys-good](rights/absent-node-keeps-replaced-keys-good.md) | After a restore, one absent node kept the others' replaced keys good |
| [fifth-kafka-tombstone-of-moved-key-dropped-untold](fifth-kafka-tombstone-of-moved-key-dropped-untold.md) | A reader can keep a moved key, untold, if its hidden tombstone names a partition and follows a newer value |
| [model-notice-names-later-position](model-notice-names-later-position.md) | A reader below a compacted topic's floor passed a dropped tombstone untold |
| [model-late-compaction-shows-hidden-tombstone](model-late-compaction-shows-hidden-tombstone.md) | A reader that began before its topic was compacted got a hidden tombstone |
| [floor-hides-tombstone-in-other-partition](floor-hides-tombstone-in-other-partition.md) | A deleted key comes back when a size or `DeleteRecords` hides its tombstone, and its value is in another partition |
| [forced-trim-past-every-sample-resets-commits](forced-trim-past-every-sample-resets-commits.md) | A forced trim almost to the log's end, or a recovery that lost all stored counts, put Kafka commits out of range that had lost nothing |
| [fourth-held-purge-with-retention-bytes-erases](fourth-held-purge-with-retention-bytes-erases.md) | If a topic has `retention.bytes`, librdkafka's held deletion of all records erases newer ones, although it was repeated meanwhile |
| [ledger-repeat-stored-twice-after-topic-recreated](ledger-repeat-stored-twice-after-topic-recreated.md) | A conditional POST with an Idempotency-Key is stored twice if its topic is deleted and created again |
| [model-hidden-tombstone-shown](model-hidden-tombstone-shown.md) | A reader that has got over eight moved keys can get a hidden tombstone of another key |
| [model-plan-for-lost-object-never-ends](model-plan-for-lost-object-never-ends.md) | A recovery's plan for a lost object never ends |
| [outside-403-hides-missing-object](outside-403-hides-missing-object.md) | Where a missing object gave 403, one lost object stopped the whole archive |
| [outside-empty-listing-gives-up-archive](outside-empty-listing-gives-up-archive.md) | One blank answer to a listing made a recovery give up the whole archived log |
| [outside-kubernetes-rollout-stops-cluster](outside-kubernetes-rollout-stops-cluster.md) | A Kubernetes rollout stopped a second node while one was down |
| [outside-noexec-tmp-read-stops-nodes](outside-noexec-tmp-read-stops-nodes.md) | With a noexec temporary folder, reading a zstd message over HTTP stops the node |
| [outside-uring-eagain-stops-node](outside-uring-eagain-stops-node.md) | One EAGAIN from io_uring stops a voter |
| [overwritten-value-returns-in-the-log](overwritten-value-returns-in-the-log.md) | A reader of the log ends on a key's older value, if the newer one is hidden in a partition that was added |
| [ready-ignores-replacement-under-new-id](ready-ignores-replacement-under-new-id.md) | Replacing brokers under new ids behind `/ready` loses messages |
| [ready-waits-for-repair-without-room](ready-waits-for-repair-without-room.md) | A restarted broker's `/ready` stays 503 while a small rack has no room for repair |
| [refused-objects-delay-later-deletions](refused-objects-delay-later-deletions.md) | Objects that the store refused to delete delayed the deletion of later ones |
| [report-drained-listener-keeps-its-producers](report-drained-listener-keeps-its-producers.md) | A drained listener keeps its Kafka producers, and they hang when it stops |
| [report-expired-node-keeps-kafka-partitions](report-expired-node-keeps-kafka-partitions.md) | A node whose certificate has expired keeps its Kafka partitions, and status shows nothing |
| [report-reader-waits-20-s-on-dead-connections](report-reader-waits-20-s-on-dead-connections.md) | A reader whose connections die silently waits 20 s, though new ones would work |
| [report-ready-before-copies-are-back](report-ready-before-copies-are-back.md) | `/ready` let the next node go before the copies were back |
| [report-silent-first-server-stalls-commands](report-silent-first-server-stalls-commands.md) | `weft status` takes over 20 s if the first of its servers is silent |
| [restore-on-new-host-revokes-voters-key](rights/restore-on-new-host-revokes-voters-key.md) | A restore with one node on a new host revoked a key that another node had |
| [second-first-bookmark-false-loss](second-first-bookmark-false-loss.md) | A bookmark from before the first poll, at a position before its topic's creation, is told of tombstones that had already gone |
| [shared-tags](shared-tags.md) | Some calls shared a tag |
| [slow-reader-told-of-losses-for-ever](slow-reader-told-of-losses-for-ever.md) | A reader in the archive gets nowhere while each `seek(e.start())` is overtaken by a further loss |
| [small-reads-get-reader-cut-off](small-reads-get-reader-cut-off.md) | A slow reader is disconnected when the memory for answers fills while its small reads are on the disk |
| [survives-ignores-racks-min](survives-ignores-racks-min.md) | With `racks.min=2`, status says that the cluster survives a failure that would stop publishing |
| [transaction-abort-passes-messages](transaction-abort-passes-messages.md) | An abort after a seek passed the aborted messages |
| [transaction-takes-foreign-reader](transaction-takes-foreign-reader.md) | A transaction with a reader of another client committed without its group |
| [bad-transactional-id-hangs-librdkafka](bad-transactional-id-hangs-librdkafka.md) | librdkafka waited out its timeout on a bad transactional id |
| [review-floor-past-value-drops-tombstone](review-floor-past-value-drops-tombstone.md) | A group kept a deleted key, untold, once a floor passed the key's value in another partition |
| [scale-lost-zone-loses-acknowledged](scale-lost-zone-loses-acknowledged.md) | After congestion, one zone held every copy, and status said that all was well |
| [second-bookmark-in-files-excuses-tombstone-of-log-value](second-bookmark-in-files-excuses-tombstone-of-log-value.md) | A program that read on into the log, and then resumes from a bookmark in the archive, can miss a deletion untold |
| [stress-emptied-compacted-topic-cannot-be-deleted](stress-emptied-compacted-topic-cannot-be-deleted.md) | `weft topics delete` never takes a topic that compaction has emptied |
| [stress-recover-with-both-flags-fails](stress-recover-with-both-flags-fails.md) | `weft admin recover --accept-data-loss --accept-repeats` recovered, then failed, and accepted no repeats |
| [third-substitutes-make-retention-trim-log](third-substitutes-make-retention-trim-log.md) | What a recovery puts back can be larger than what was lost, so `retention.bytes` trims intact messages |
| [use-hung-member-blocks-standby](use-hung-member-blocks-standby.md) | A member whose work hung kept its keys without limit, and its standby never took over |
| [use-describe-lag-on-wrong-member](use-describe-lag-on-wrong-member.md) | `groups describe` showed lag on a member that had no slots |
| [starting-broker-costs-its-rack](starting-broker-costs-its-rack.md) | A broker that is still starting makes its rack stop counting, and `/ready` opens too early |
| [status-asks-every-broker-at-once](status-asks-every-broker-at-once.md) | A question for the status opens a connection to every broker at once |
| [steady-crowd-asks-at-a-quiet-broker](steady-crowd-asks-at-a-quiet-broker.md) | A steady crowd asks for credit before each batch at a broker with little of the load |
| [test-took-a-leaf-for-the-manifests-head](test-took-a-leaf-for-the-manifests-head.md) | A test took a leaf for the manifest's head |
| [test-of-a-cut-off-node-raced-the-store](test-of-a-cut-off-node-raced-the-store.md) | The test of a node that is cut off from the store raced one read of the store |

## Fixed in 0.5

| Bug | What happened |
| --- | --- |
| [admin-drain-beside-lowered-limit-trims-log](admin-drain-beside-lowered-limit-trims-log.md) | A limit for one broker deleted most of the log if another was being drained |
| [admin-nearly-enough-room-trims-log](admin-nearly-enough-room-trims-log.md) | If the others had room for nearly all of a broker's excess, none of it was moved |
| [admin-restore-does-withdrawn-trim](admin-restore-does-withdrawn-trim.md) | A restored cluster carries out a trim that the original withdrew and refused |
| [admin-slightly-lowered-limit-trims-in-restart](admin-slightly-lowered-limit-trims-in-restart.md) | A slightly lowered limit trimmed the log at once if the broker with room was restarting |
| [archive-clock-step-drops-tombstones-early](archive-clock-step-drops-tombstones-early.md) | A forward step of the clock drops tombstones, and records under `min.compaction.lag.ms`, early |
| [archive-compaction-switched-on-never-runs](archive-compaction-switched-on-never-runs.md) | A quiet topic is never compacted if its files were rewritten before `compact=true` was set |
| [archive-deleted-keys-return-after-more-partitions](archive-deleted-keys-return-after-more-partitions.md) | Deleted keys return after a compacted topic is given more partitions |
| [archive-deleted-keys-return-with-two-clients](archive-deleted-keys-return-with-two-clients.md) | Keys that Weft's client wrote and kcat deleted come back for Weft's readers |
| [archive-forced-trim-kafka-group-skips-records](archive-forced-trim-kafka-group-skips-records.md) | After a forced trim a kept topic's records have two offsets, and a Kafka group silently skips some |
| [archive-forced-trim-stalls-kafka-on-compacted](archive-forced-trim-stalls-kafka-on-compacted.md) | After a forced trim, Kafka's consumers get nothing from a quiet compacted topic that lost nothing |
| [archive-group-at-kept-start-misses-tombstones](archive-group-at-kept-start-misses-tombstones.md) | A group that stood where its topic's kept messages began missed tombstones untold |
| [archive-group-from-position-0-told-false-loss](archive-group-from-position-0-told-false-loss.md) | A group that replayed a compacted topic from position 0 could not resume |
| [archive-group-that-read-the-log-misses-tombstones](archive-group-that-read-the-log-misses-tombstones.md) | A group that turned from a compacted topic's files to the log missed tombstones untold |
| [archive-kafka-consumer-never-reaches-end](archive-kafka-consumer-never-reaches-end.md) | A Kafka consumer never reaches the end of a compacted partition whose last records were dropped |
| [archive-kafka-retention-ms-wipes-compact-topic](archive-kafka-retention-ms-wipes-compact-topic.md) | Setting `retention.ms` through Kafka wipes a topic whose `cleanup.policy` is `compact` alone |
| [archive-key-share-not-told-after-more-partitions](archive-key-share-not-told-after-more-partitions.md) | Once a kept topic has more partitions, a reader of some keys is not told of its loss |
| [archive-setting-compact-again-erases-topic](archive-setting-compact-again-erases-topic.md) | Setting `compact=true` on a topic that is already compacted erases it |
| [away-handed-group-still-misses-tombstones](away-handed-group-still-misses-tombstones.md) | A group that had never committed missed tombstones untold if it sought first, or read before any topic was kept |
| [away-poll-after-seek-rewinds-group](away-poll-after-seek-rewinds-group.md) | A poll after a seek to the start erases the group's commits, though the application commits nothing |
| [away-reset-to-kept-hides-later-tombstones](away-reset-to-kept-hides-later-tombstones.md) | After the advised `groups reset --to kept:0`, a group missed later tombstones untold |
| [away-standalone-async-commit-dropped](away-standalone-async-commit-dropped.md) | A standalone Java consumer's last `commitAsync` is dropped once a member has joined and left its group |
| [backup-fails-beside-compacted-topics](backup-fails-beside-compacted-topics.md) | A backup to a slow disk does not end within minutes while many compacted topics are in use |
| [backup-failures-fill-disk](backup-failures-fill-disk.md) | Backups that keep failing fill their disk |
| [backup-forgotten-commit-skips-new-topic](backup-forgotten-commit-skips-new-topic.md) | After an accepted rollback, a Kafka group keeps a forgotten offset and silently skips new records |
| [backup-given-up-message-comes-back](backup-given-up-message-comes-back.md) | A message that a recovery gave up is still read by key, still wins conflicts, and comes back after a trim |
| [backup-late-begin-revives-hold](backup-late-begin-revives-hold.md) | A late copy of a backup's first request brings back a hold that was released |
| [backup-lost-file-hides-older-ones-from-kafka](backup-lost-file-hides-older-ones-from-kafka.md) | A recovery that drops one archive file hides all of the topic's older, whole files from Kafka's consumers |
| [backup-lost-page-drops-every-kept-topic](backup-lost-page-drops-every-kept-topic.md) | Giving up one small archive segment drops the files of up to every kept topic, though all are whole |
| [backup-of-restored-cluster-lists-missing-object](backup-of-restored-cluster-lists-missing-object.md) | A backup of a restored cluster lists an object that it cannot hold |
| [backup-plan-id-accepts-another-loss](backup-plan-id-accepts-another-loss.md) | `recover --plan` accepts the loss of another topic's archive under an old plan's id |
| [backup-prints-local-start](backup-prints-local-start.md) | With an object store, a backup says that its log begins later than it does |
| [backup-recovery-empties-compacted-topic](backup-recovery-empties-compacted-topic.md) | A recovery that gives up one archive segment empties a compacted topic whose messages the log still has |
| [backup-recovery-puts-commit-out-of-range](backup-recovery-puts-commit-out-of-range.md) | A recovery lifts a partition's earliest offset above a group's commit, so the group is reset and skips its unread records |
| [backup-recovery-renumbers-group-skips](backup-recovery-renumbers-group-skips.md) | A recovery renumbers Kafka's offsets in the log but not in the archive, so a group silently skips records |
| [backup-restore-false-truncation-on-compacted](backup-restore-false-truncation-on-compacted.md) | After a restore, a Kafka consumer of a compacted topic is told of a truncation although its offset is in the backup |
| [backup-restore-repeats-later-trim](backup-restore-repeats-later-trim.md) | A trim and a deletion that come while a backup runs are in the backup, which reports success |
| [backup-restored-cluster-lists-originals-hold](backup-restored-cluster-lists-originals-hold.md) | A cluster that is restored from a backup of 0.4 lists the original's hold as its own |
| [backup-rollback-destroys-archive-files](backup-rollback-destroys-archive-files.md) | Accepting a rollback that forgets one message destroys all of a compacted topic |
| [backup-status-counts-given-up-files](backup-status-counts-given-up-files.md) | The status goes on counting archive files that a recovery has dropped |
| [backup-unseen-rollback-expires-kept-topic](backup-unseen-rollback-expires-kept-topic.md) | A rollback of the voters that forgets only an admin's change goes unseen, and the old retention deletes the archive's files |
| [bucket-away-hides-every-groups-lag](bucket-away-hides-every-groups-lag.md) | While the store is away, one idle group makes `groups list` fail and takes every group's lag out of the metrics |
| [bucket-away-stalls-kafkas-other-partitions](bucket-away-stalls-kafkas-other-partitions.md) | While the store is away, a Kafka consumer with one partition in the bucket gets nothing from its other partitions |
| [bucket-away-stops-readers-of-local-messages](bucket-away-stops-readers-of-local-messages.md) | While the store is away, readers of a compacted topic or of one key hang although the brokers have the whole log |
| [bucket-backup-useless-after-trim](bucket-backup-useless-after-trim.md) | With an object store, a trim after a backup deletes the backup's messages |
| [bucket-clock-step-deletes-backups-files](bucket-clock-step-deletes-backups-files.md) | A leader's clock that is a week ahead for three seconds deletes the objects of a fresh backup |
| [bucket-clock-step-puts-off-sweeps](bucket-clock-step-puts-off-sweeps.md) | After a leader's clock was days ahead, the objects of failed jobs stay for days |
| [bucket-copied-folders-overwrite-objects](bucket-copied-folders-overwrite-objects.md) | A second cluster started from copies of the data folders overwrites the first one's objects |
| [bucket-cut-off-archiver-keeps-jobs](bucket-cut-off-archiver-keeps-jobs.md) | The archive is stuck while its archivers cannot reach the store, though other nodes can |
| [bucket-given-up-messages-come-back](bucket-given-up-messages-come-back.md) | Messages that a recovery gave up come back from the bucket, so readers disagree and a resumed publisher is doubled |
| [bucket-nodes-differ-in-archive-url](bucket-nodes-differ-in-archive-url.md) | A node with another archive.url joins unnoticed, and tells readers that whole files are missing |
| [bucket-nodes-differ-in-endpoint](bucket-nodes-differ-in-endpoint.md) | An archiver with another archive.endpoint puts the log in another store, and the brokers then delete it |
| [bucket-old-root-log-lists-deleted-objects](bucket-old-root-log-lists-deleted-objects.md) | After an accepted rollback, a compacted topic in a bucket cannot be read from its start or compacted, for good |
| [bucket-one-node-turns-store-off](bucket-one-node-turns-store-off.md) | Before the first file is stored, one node without `archive.url` can turn the bucket off, and the log is trimmed |
| [bucket-original-deletes-copys-files](bucket-original-deletes-copys-files.md) | A copy of a cluster loses the files that it shares when the original trims |
| [bucket-recovery-hides-archived-log-from-kafka](bucket-recovery-hides-archived-log-from-kafka.md) | After a recovery, Kafka's consumers skip all that is in the bucket, and its topics count as empty |
| [bucket-recovery-never-deletes-old-objects](bucket-recovery-never-deletes-old-objects.md) | After a recovery, the objects written before it are never deleted |
| [bucket-restored-cluster-loses-files-after-a-week](bucket-restored-cluster-loses-files-after-a-week.md) | A restored cluster loses its archive's files a week after the backup, when the original deletes them |
| [bucket-roles-keys-not-found](bucket-roles-keys-not-found.md) | A node cannot take an AWS role for its object store, though the manual says that it finds keys as Amazon's tools do |
| [bucket-undeletable-object-stops-sweeps](bucket-undeletable-object-stops-sweeps.md) | One object that cannot be deleted fails every sweep, and in the end stops the archive |
| [bucket-unnoticed-copy-deletes-objects](bucket-unnoticed-copy-deletes-objects.md) | A copy of an idle cluster's folders can delete that cluster's objects |
| [bucket-wrong-endpoint-says-missing](bucket-wrong-endpoint-says-missing.md) | Readers on a node with a wrong `archive.endpoint` are told that files are missing |
| [changes-disk-error-during-move-trims-log](changes-disk-error-during-move-trims-log.md) | Write errors on the broker that takes another's excess trim most of the log within seconds |
| [changes-lifted-quota-leaves-producers-paused](changes-lifted-quota-leaves-producers-paused.md) | Java producers stay paused for up to 22 s after their quota is lifted |
| [changes-open-segments-after-lowered-limit-trim-log](changes-open-segments-after-lowered-limit-trim-log.md) | A limit for one broker deletes the whole log if its open segments are large, though the others have no limit |
| [changes-prepayment-fails-one-burst](changes-prepayment-fails-one-burst.md) | One burst of sixty Java producers gets half of the quota, and a quarter of its records expire |
| [changes-prepayment-fails-producers-below-quota](changes-prepayment-fails-producers-below-quota.md) | Java producers that use 60% of their quota wait ever longer, until their records expire |
| [checked-change-drops-deleted-topics](checked-change-drops-deleted-topics.md) | A change of topics that is only validated, or is refused, makes the root forget deleted topics |
| [clients-acks-0-lost-in-new-partitions](clients-acks-0-lost-in-new-partitions.md) | Records sent with `acks=0` to partitions that were just added are dropped by their leaders |
| [clients-acks-0-move-costs-other-partitions](clients-acks-0-move-costs-other-partitions.md) | When a listener stops, `acks=0` records are lost in partitions that never moved, at healthy listeners |
| [clients-acks-0-refusal-drops-earlier-records](clients-acks-0-refusal-drops-earlier-records.md) | With `acks=0`, one refused record takes the valid records that were sent before it along |
| [clients-http-1.0-cut-read-looks-whole](clients-http-1.0-cut-read-looks-whole.md) | Over HTTP/1.0, a read that was cut short looked whole |
| [clients-kafka-cannot-write-back-shown-settings](clients-kafka-cannot-write-back-shown-settings.md) | `AlterConfigs` refuses settings that `DescribeConfigs` shows, and leaving them out turns `index.keys` off |
| [clients-more-partitions-move-old-leaders](clients-more-partitions-move-old-leaders.md) | Adding partitions moves the old ones to other listeners, and running `acks=0` producers lose records |
| [clients-read-refuses-keys-like-options](clients-read-refuses-keys-like-options.md) | `weft read` could not name a key that begins with `-h` or `-V` |
| [connectors-archive-replay-starves-live-partitions](connectors-archive-replay-starves-live-partitions.md) | A Kafka consumer that replays the archive hardly gets its other partitions' records |
| [connectors-rebalance-in-replay-stops-group](connectors-rebalance-in-replay-stops-group.md) | A rebalance during a replay stopped a shared group for good, for a tombstone that it did not need |
| [connectors-reset-to-early-time-told-of-tombstones](connectors-reset-to-early-time-told-of-tombstones.md) | A group that was reset to a time before its compacted topic existed was told of dropped tombstones |
| [connectors-steady-http-readers-are-closed](connectors-steady-http-readers-are-closed.md) | HTTP readers of large messages are closed although they never stand still |
| [crash-one-node-cut-from-store-stops-kafka](crash-one-node-cut-from-store-stops-kafka.md) | One node that cannot reach the object store stops Kafka's consumers of archived records, and status shows nothing |
| [crash-rolled-back-voters-overwrite-objects](crash-rolled-back-voters-overwrite-objects.md) | A cluster that has stopped for a rollback overwrites the only copy of newer messages in its bucket |
| [crash-slow-uplink-stops-archive-for-good](crash-slow-uplink-stops-archive-for-good.md) | An upload that takes over two minutes is thrown away, so a slow link never archives a backlog |
| [crash-woken-archivers-object-stays](crash-woken-archivers-object-stays.md) | An archiver that wakes after two minutes leaves an object in the bucket that nothing ever deletes |
| [damaged-file-stops-other-topics-sizes](damaged-file-stops-other-topics-sizes.md) | One topic's damaged file stops `retention.bytes` for other topics |
| [delete-records-in-upgrade-hides-nothing](delete-records-in-upgrade-hides-nothing.md) | During an upgrade, `DeleteRecords` below a forced trim's loss succeeded and hid nothing |
| [empty-voter-follows-foreign-log](empty-voter-follows-foreign-log.md) | A voter with an empty disk follows another cluster's log, and the voter with the right one stops |
| [excess-moves-waste-ticks](excess-moves-waste-ticks.md) | A broker's excess moves more slowly than `repair.rate` allows |
| [fifth-moved-keys-overflow-http-bookmark](fifth-moved-keys-overflow-http-bookmark.md) | With many moved keys, HTTP's pages lost their bookmarks |
| [fixes-accepted-loss-hides-later-tombstones](fixes-accepted-loss-hides-later-tombstones.md) | A group that accepted one topic's loss was not told when another's tombstones were dropped later |
| [fixes-acks-0-hang-up-reorders-records](fixes-acks-0-hang-up-reorders-records.md) | One refused `acks=0` record makes the producer's other records land out of order |
| [fixes-backup-fails-on-busy-machine](fixes-backup-fails-on-busy-machine.md) | On a busy machine, `weft admin backup` often fails with "loop weft-backup was used from main" |
| [fixes-backup-in-upgrade-not-held](fixes-backup-in-upgrade-not-held.md) | A backup that is made during an upgrade says that its files are held, and a trim then deletes them |
| [fixes-backup-of-restored-cluster-not-held](fixes-backup-of-restored-cluster-not-held.md) | A backup of a freshly restored cluster loses its archive, although it has a hold |
| [fixes-commit-after-seek-forgets-accepted-loss](fixes-commit-after-seek-forgets-accepted-loss.md) | A commit straight after `seek(e.start())` did not store the accepted loss |
| [fixes-group-that-read-all-topics-misses-tombstones](fixes-group-that-read-all-topics-misses-tombstones.md) | A group missed tombstones untold after a member that commits no marks had read the log |
| [fixes-http-pages-overlap-after-compaction](fixes-http-pages-overlap-after-compaction.md) | An HTTP read of a compacted topic ran past its `Weft-End`, so the next page repeated messages |
| [fixes-loss-after-forced-trim-untold-to-kafka](fixes-loss-after-forced-trim-untold-to-kafka.md) | After a forced trim, a Kafka group passes consecutive records that it loses later, and is not told |
| [fixes-plain-kafka-producer-takes-all-names](fixes-plain-kafka-producer-takes-all-names.md) | One user's Kafka producer without idempotence takes all of a shard's names |
| [fixes-release-ends-other-backups-hold](fixes-release-ends-other-backups-hold.md) | Releasing one replaced backup's hold also ends those of the others that were replaced that day |
| [fixes-resets-use-up-groups-memory](fixes-resets-use-up-groups-memory.md) | With a few hundred topics, resets to the start used up the memory for groups |
| [fixes-restart-during-move-trims-whole-log](fixes-restart-during-move-trims-whole-log.md) | A restart of one broker, while another's excess was being moved, deleted the whole log |
| [fixes-restored-0.4-backup-stops-archive](fixes-restored-0.4-backup-stops-archive.md) | A cluster never archives again if the eight oldest files that it lists are missing |
| [fixes-start-of-compacted-topic-is-refused](fixes-start-of-compacted-topic-is-refused.md) | After dropped tombstones, a 410's `position` could be refused too, and the next one passed live keys |
| [fixes-upgrade-restarts-sized-topics-retention](fixes-upgrade-restarts-sized-topics-retention.md) | After the upgrade from 0.4, topics with only `retention.bytes` stop expiring for a whole `retention.time` |
| [flood-begins-with-burst](flood-begins-with-burst.md) | A flood's first 400 ms more than double another user's p99, in spite of a quota |
| [floor-hides-tombstone-of-moved-key](floor-hides-tombstone-of-moved-key.md) | A deleted key comes back when `retention.bytes` hides its tombstone in a partition that was added |
| [forced-trim-hides-older-files-from-kafka](forced-trim-hides-older-files-from-kafka.md) | After a forced trim, a Kafka consumer cannot read the whole files that lie before the loss |
| [forced-trim-resets-commits-that-lost-nothing](forced-trim-resets-commits-that-lost-nothing.md) | A forced trim put Kafka commits out of range that had lost nothing |
| [fourth-distant-java-admin-never-deletes](fourth-distant-java-admin-never-deletes.md) | Over a link with a round trip above 200 ms, Java's Kafka admin client could not delete one of Weft's own groups, or a busy group's old offsets |
| [groups-crash-at-first-delivery-misses-tombstones](groups-crash-at-first-delivery-misses-tombstones.md) | A new group whose member crashes right after its first poll misses tombstones untold |
| [groups-forgotten-topic-loss-untold-in-archive](groups-forgotten-topic-loss-untold-in-archive.md) | A reader in the archive was not told of trimmed messages of a forgotten topic |
| [groups-forgotten-topic-loss-untold-to-shares](groups-forgotten-topic-loss-untold-to-shares.md) | Shares of all topics were not told of trimmed messages of a forgotten topic |
| [groups-gained-keys-loss-untold-after-seek](groups-gained-keys-loss-untold-after-seek.md) | After a seek to a time, a member was not told what keys that it gained had lost |
| [groups-group-told-of-trim-from-before-it-began](groups-group-told-of-trim-from-before-it-began.md) | A group was told of a trim from before it began |
| [groups-idle-reader-fetches-hidden-messages](groups-idle-reader-fetches-hidden-messages.md) | A reader that had been idle fetched and delivered hidden messages |
| [groups-key-value-recipe-loses-overwritten-key](groups-key-value-recipe-loses-overwritten-key.md) | The key-value recipe found nothing for a key that had always had a value |
| [groups-many-floors-make-archive-unreadable](groups-many-floors-make-archive-unreadable.md) | A reader whose topics had over 2,048 floors could read nothing from the archive |
| [groups-new-group-reset-skips-archive](groups-new-group-reset-skips-archive.md) | A reset of a new group skipped what its topic kept in the archive |
| [groups-receipt-after-seek-back-skips-unfinished](groups-receipt-after-seek-back-skips-unfinished.md) | After a seek, an earlier message's receipt committed unfinished messages |
| [groups-receipt-after-trim-seek-skips-unfinished](groups-receipt-after-trim-seek-skips-unfinished.md) | After `seek(e.start())`, a receipt committed unfinished messages of other topics |
| [groups-reset-group-not-told-of-later-loss](groups-reset-group-not-told-of-later-loss.md) | A group that a reset created was not told of messages hidden after the reset |
| [groups-reset-to-start-skips-taken-back-topic](groups-reset-to-start-skips-taken-back-topic.md) | A group that was reset to take back a topic skipped that topic's messages |
| [groups-seek-of-one-slot-alarms-the-others](groups-seek-of-one-slot-alarms-the-others.md) | A seek of one slot made the others throw for messages that they passed over |
| [groups-seek-to-kept-throws-after-trim](groups-seek-to-kept-throws-after-trim.md) | `seekToKept` below the log's start threw |
| [groups-seek-to-snapshot-hides-later-loss](groups-seek-to-snapshot-hides-later-loss.md) | A seek to a snapshot after a `TrimmedException` skipped hidden messages beyond it |
| [standby-withdrawn-trim-happens-after-promotion](standby-withdrawn-trim-happens-after-promotion.md) | A promoted standby carried out a trim that had been reported as withdrawn |
| [standby-damaged-open-copy-counts-as-good](standby-damaged-open-copy-counts-as-good.md) | A standby counted a damaged open copy as repaired, and one lost disk then lost messages |
| [standby-window-stops-bounding-the-loss](standby-window-stops-bounding-the-loss.md) | `follow.window` stopped bounding the loss after two switches, or when it was lowered |
| [standby-lag-forgotten-at-election](standby-lag-forgotten-at-election.md) | After an election, the primary said that a dead standby was a second behind |
| [standby-switch-to-stopped-log](standby-switch-to-stopped-log.md) | A switch handed a healthy log to a standby that had lost segments |
| [standby-promoted-unawares](standby-promoted-unawares.md) | Promoting a detached standby, or both sides of a switch, gave positions twice |
| [standby-hole-counts-as-lost-messages](standby-hole-counts-as-lost-messages.md) | A promotion's hole counted as 2^40 unread messages, and its trim stopped readers |
| [standby-kafka-member-stays-at-old-primary](standby-kafka-member-stays-at-old-primary.md) | After a switch, a Kafka group's member kept its partitions at the old primary, and a transactional producer hung |
| [standby-stops-telling-old-primary](standby-stops-telling-old-primary.md) | A promoted cluster that took a new standby never told its old primary |
| [standby-takes-over-and-keeps-less](standby-takes-over-and-keeps-less.md) | A standby that kept less than its primary took over, and messages and offsets were deleted |
| [standby-small-faults](standby-small-faults.md) | A standby's status miscounted or hid the cause, a POST hung, and racks were not compared |
| [failback-drops-the-last-copy](failback-drops-the-last-copy.md) | An old primary failed back to one that had lost a segment or was rolled back, and dropped the only good log |
| [client-of-both-keeps-to-old-primary](client-of-both-keeps-to-old-primary.md) | After a promotion, a new client with both clusters' addresses failed |
| [standby-backlog-crosses-twice](standby-backlog-crosses-twice.md) | A standby that was behind fetched much of its backlog twice |
| [standby-restart-never-catches-up](standby-restart-never-catches-up.md) | A standby that was killed whole did not catch up under load |
| [standby-name-resumes-past-a-loss](standby-name-resumes-past-a-loss.md) | After a switch, a name resumed past messages that a recovery had given up |
| [groups-standby-not-told-once-topic-is-kept](groups-standby-not-told-once-topic-is-kept.md) | A standby was not told of its group's trimmed messages |
| [held-up-archiver-shortens-tombstones](held-up-archiver-shortens-tombstones.md) | Tombstones go early if the archiver is held up between a cleaning and its commit |
| [hidden-tombstone-dropped-untold](hidden-tombstone-dropped-untold.md) | A group that had got a moved key's value missed its hidden tombstone after a cleaning, and was not told |
| [hidden-tombstone-excuses-kept-ones](hidden-tombstone-excuses-kept-ones.md) | A group that accepted a `DeleteRecords` kept a deleted key of another partition, and was not told |
| [hidden-tombstone-false-loss](hidden-tombstone-false-loss.md) | A group that began after a `DeleteRecords` was told of a dropped tombstone that it did not need |
| [http-410-for-each-hidden-message](http-410-for-each-hidden-message.md) | An HTTP reader of two topics got a 410 for every hidden message |
| [http-410-gives-no-position-to-go-on](http-410-gives-no-position-to-go-on.md) | On a compacted topic, HTTP's 410 named the position that it had refused |
| [http-410-skips-kept-when-floor-rises](http-410-skips-kept-when-floor-rises.md) | A 410's `position` skips kept messages if another topic's floor rises during the request |
| [http-conditions-time-out-after-topic-recreated](http-conditions-time-out-after-topic-recreated.md) | Once a conditional topic had hidden messages, shards stopped loading its keys |
| [http-conflicts-with-keys-crash-node](http-conflicts-with-keys-crash-node.md) | HTTP conflicts under an `Idempotency-Key` leaked a reader each, until the node ended |
| [http-fresh-repeat-gets-504-after-any-trim](http-fresh-repeat-gets-504-after-any-trim.md) | Once other keys had been trimmed, the repeat of a conditional POST got 504 although its message was there |
| [http-key-reads-wait-for-hung-store](http-key-reads-wait-for-hung-store.md) | While the object store hangs, conditions and reads of one key stall, although the brokers have the whole log |
| [http-many-archive-reads-crash-node](http-many-archive-reads-crash-node.md) | Many HTTP readers of an archived topic ran the node out of memory |
| [http-open-overtakes-close](http-open-overtakes-close.md) | An open over HTTP that its client had given up fenced a later one, which had overtaken the close |
| [http-plain-publish-dead-after-outage](http-plain-publish-dead-after-outage.md) | After an outage of a minute, a node's plain HTTP publishing fails until the node is restarted |
| [http-recreated-topic-keeps-old-keys](http-recreated-topic-keeps-old-keys.md) | A conditional topic that was deleted as empty keeps its old keys when it is created again |
| [http-repeat-after-topic-deleted-gets-507](http-repeat-after-topic-deleted-gets-507.md) | The repeat of a stored POST got 507 if its topic had been deleted |
| [http-repeat-gets-position-of-later-message](http-repeat-gets-position-of-later-message.md) | On a compacted topic, a repeated conditional POST got the position of another client's message |
| [http-stale-condition-wins-after-tombstone-dropped](http-stale-condition-wins-after-tombstone-dropped.md) | A stale condition won after its key's tombstone had been dropped |
| [http-stored-request-repeat-gets-410](http-stored-request-repeat-gets-410.md) | The repeat of a stored conditional POST got 410, where 504 is promised |
| [http-whole-url-gets-405](http-whole-url-gets-405.md) | A POST to a whole URL got 405 |
| [http-half-close-gets-no-answer](http-half-close-gets-no-answer.md) | A client that stopped sending after a whole request got no answer |
| [http-idle-follow-is-cut-by-proxies](http-idle-follow-is-cut-by-proxies.md) | An idle `follow` sent nothing |
| [http-throttled-read-gets-no-429](http-throttled-read-gets-no-429.md) | A throttled GET got no answer, where 429 is promised after 30 s |
| [http-throttled-user-blocks-others-reads](http-throttled-user-blocks-others-reads.md) | One throttled user's HTTP reads stopped every other user's reads on that node |
| [http-too-old-condition-ends-unknown](http-too-old-condition-ends-unknown.md) | In a healthy cluster, conditions that were too old ended with an unknown outcome |
| [put-off-condition-ends-unknown](put-off-condition-ends-unknown.md) | So did one that its shard had put off |
| [kafka-acks-0-batch-of-many-records-vanishes](kafka-acks-0-batch-of-many-records-vanishes.md) | An `acks=0` batch of over 65,536 records vanishes |
| [kafka-deleted-group-still-described](kafka-deleted-group-still-described.md) | A Kafka group that `weft groups delete` has deleted is still described as existing |
| [kafka-deleted-topics-offsets-cannot-be-deleted](kafka-deleted-topics-offsets-cannot-be-deleted.md) | A Kafka group's offsets in a deleted topic cannot be deleted, and pile up until its commits are refused |
| [kafka-empty-group-forgets-its-kind](kafka-empty-group-forgets-its-kind.md) | A Kafka consumer group with no members loses its protocol type when its coordinator changes |
| [kafka-failing-partition-starves-others](kafka-failing-partition-starves-others.md) | A Kafka consumer gets no records while it keeps naming a partition that has an error |
| [kafka-fetch-overtaken-by-trim-skips](kafka-fetch-overtaken-by-trim-skips.md) | A Kafka fetch from the archive that a trim overtakes skips records, and the consumer is not told |
| [kafka-idle-groups-lock-out-consumers](kafka-idle-groups-lock-out-consumers.md) | Forty Kafka groups that have no members fill a listener's memory for groups, and no consumer can join for minutes |
| [kafka-large-group-lost-at-failover](kafka-large-group-lost-at-failover.md) | A Kafka group with large subscriptions is forgotten when its coordinator stops |
| [kafka-late-reset-by-librdkafka-undoes-commits](kafka-late-reset-by-librdkafka-undoes-commits.md) | A late reset by librdkafka's admin client undoes what a Kafka group's members committed before they left |
| [kafka-late-reset-undoes-commits](kafka-late-reset-undoes-commits.md) | A tool's late reset undoes what a Kafka group's members committed before they left |
| [kafka-read-only-producer-spins](kafka-read-only-producer-spins.md) | The idle Kafka producer of a user who only reads sent 2,000 requests a second |
| [kafka-refused-commit-fails-others](kafka-refused-commit-fails-others.md) | A Kafka commit that finds no room fails other members' commits too |
| [kafka-refused-commit-locks-out-consumers](kafka-refused-commit-locks-out-consumers.md) | One Kafka commit that is refused as too large keeps consumers of all other groups from joining at that listener |
| [kafka-sweep-refuses-standalone-commit](kafka-sweep-refuses-standalone-commit.md) | Once an hour, a commit is refused if two standalone Kafka consumers share a group |
| [kafka-trial-read-wastes-read-ahead](kafka-trial-read-wastes-read-ahead.md) | A Kafka consumer of a small topic makes the brokers serve tens of megabytes of others |
| [kafka-waiting-fetches-starve-others](kafka-waiting-fetches-starve-others.md) | Idle Kafka consumers kept any consumer of over 16 partitions from getting a record |
| [kafka-wide-fetch-crashes-node](kafka-wide-fetch-crashes-node.md) | One Kafka consumer of very many partitions ran its listener's node out of memory |
| [kafka-wide-produce-refused-for-room](kafka-wide-produce-refused-for-room.md) | An idle listener refused part of one wide produce request, and with `acks=0` those records vanished |
| [kafka-wide-time-search-never-ends](kafka-wide-time-search-never-ends.md) | A Kafka search by time over a few hundred partitions never ended |
| [keeper-name-resumes-past-lost-topic-file](keeper-name-resumes-past-lost-topic-file.md) | A named publisher resumed past messages that a recovery gave up with a topic's file |
| [keeper-restored-voters-sign-originals-origin](keeper-restored-voters-sign-originals-origin.md) | After a restore, a healthy voter could be shut out for good, so that one failure stopped the log |
| [kept-topics-fill-the-catalog](kept-topics-fill-the-catalog.md) | Kept topics' files fill the catalog, and no trim gives publishers room again |
| [key-that-moved-back-returns](key-that-moved-back-returns.md) | A deleted key came back if partitions were added twice, and a floor hid the tombstone from in between |
| [kinds-kept-reset-forgets-seen-topic](kinds-kept-reset-forgets-seen-topic.md) | After a reset to `kept:0`, a group that changed its topics missed later tombstones untold |
| [late-pushes-fetched-too](late-pushes-fetched-too.md) | A reader on a starved link kept pushes that it also fetched |
| [queued-pushes-fetched-too](queued-pushes-fetched-too.md) | A reader fetched what stood in the queue of its pushes |
| [ledger-410-position-skips-kept-topic](ledger-410-position-skips-kept-topic.md) | After a plain trim, a 410's `position` skips what a kept topic has in the archive |
| [ledger-repeat-gets-409-after-compaction-off](ledger-repeat-gets-409-after-compaction-off.md) | Once compaction is switched off, the repeat of a stored conditional POST gets 409 |
| [loss-of-scattered-records-after-renumbering-untold](loss-of-scattered-records-after-renumbering-untold.md) | After a forced trim or a recovery, a Kafka group was not always told that it had lost records that lay among others |
| [member-without-lease-skips-fetched](member-without-lease-skips-fetched.md) | A member whose lease has lapsed is told to go on beyond messages that it has not been given |
| [merged-sections-outgrow-small-nodes](merged-sections-outgrow-small-nodes.md) | Compaction writes sections so large that a small node may refuse a reader of nine topics |
| [model-delete-records-hides-later-records](model-delete-records-hides-later-records.md) | After a forced trim, `DeleteRecords` hides archived records beyond its offset |
| [model-file-gets-wrong-offsets](model-file-gets-wrong-offsets.md) | With a bucket, a kept topic's file can get wrong offsets, so that Kafka's consumers skip records |
| [model-first-bookmark-misses-tombstones](model-first-bookmark-misses-tombstones.md) | A program that resumed from a bookmark of before its first poll missed a deletion untold |
| [model-group-without-commit-misses-tombstones](model-group-without-commit-misses-tombstones.md) | A new group that was handed values, and never committed, missed their tombstones untold |
| [model-kafka-consumer-not-told-of-floor](model-kafka-consumer-not-told-of-floor.md) | The simulation wanted a consumer to be told of a hidden record that a recovery had given up since |
| [model-recovery-forgets-forced-trim](model-recovery-forgets-forced-trim.md) | After a forced trim and a later recovery, a quiet partition's offsets fell, and Kafka's consumers missed records untold |
| [model-second-loss-hides-behind-first](model-second-loss-hides-behind-first.md) | A reader that had accepted one recovery's loss was not told of a later one at lower positions |
| [model-seek-accepts-later-loss](model-seek-accepts-later-loss.md) | After `seek(e.start())`, a reader silently skips messages that are removed after the seek |
| [model-shared-group-misses-kept-message](model-shared-group-misses-kept-message.md) | Readers of a kept topic passed over a hole in the whole log's files, though the topic's own files had those messages |
| [name-with-lost-count-repeats-messages](name-with-lost-count-repeats-messages.md) | After a recovery that lost a name's records, its publisher resumed too early and repeated messages |
| [name-without-resume-accepts-repeats](name-without-resume-accepts-repeats.md) | `weft publish --name` without `--resume` accepted repeats unasked, after a recovery had lost the name's count |
| [old-client-hangs-on-hidden-topics](old-client-hangs-on-hidden-topics.md) | A reset by a client of 0.4 hung if the group had topics that its user may not see |
| [old-client-publishes-reserved-names](old-client-publishes-reserved-names.md) | A client of 0.4 could publish to `__weft_log` and `__consumer_offsets` |
| [operator-backup-fails-under-read-quota](operator-backup-fails-under-read-quota.md) | Under a low read quota a backup fails, and says that no broker serves a segment |
| [operator-one-added-node-binds-cluster-to-bucket](operator-one-added-node-binds-cluster-to-bucket.md) | One added node with an archive.url binds the cluster to that bucket for good |
| [operator-one-brokers-limit-trims-whole-log](operator-one-brokers-limit-trims-whole-log.md) | A limit for one broker deleted most of the log, though the others could take its copies |
| [operator-recovery-confirms-given-up-post](operator-recovery-confirms-given-up-post.md) | After a recovery, a POST with an Idempotency-Key is acknowledged with a position that was given up |
| [operator-reshard-takes-groups-memory](operator-reshard-takes-groups-memory.md) | After a reshard, every commit of a wide Kafka group fails, though the memory for groups is nearly empty |
| [operator-restore-unseen-by-http-clients](operator-restore-unseen-by-http-clients.md) | A client of HTTP could not tell that the cluster had been restored |
| [order-cancelled-drain-brings-moved-shard-back](order-cancelled-drain-brings-moved-shard-back.md) | A moved shard goes back to its node when that node's drain is cancelled |
| [order-crowd-of-opens-uses-up-publishers](order-crowd-of-opens-uses-up-publishers.md) | 40,000 publishers that open at once use up the room for 90,000, and later opens are refused |
| [order-healed-node-blocks-next-handover](order-healed-node-blocks-next-handover.md) | A slow leader keeps the lead for 10, 20 and then 40 s if another node was slow shortly before |
| [order-idle-publisher-ends-after-expiry-lowered](order-idle-publisher-ends-after-expiry-lowered.md) | After `publisher.expiry` is lowered, idle publishers that send during a failover end with unknown outcomes |
| [order-idle-publisher-loses-place-to-newcomers](order-idle-publisher-loses-place-to-newcomers.md) | An open, idle publisher loses its place to newcomers, and its messages are then reported lost |
| [order-late-answers-never-arrive](order-late-answers-never-arrive.md) | If a shard's answers take over 2 s, none ever arrives |
| [order-leader-cut-from-brokers-keeps-lead](order-leader-cut-from-brokers-keeps-lead.md) | A leader that is cut off from the brokers, but not from the voters, keeps the lead and declares all brokers dead |
| [order-leader-losing-large-packets-keeps-lead](order-leader-losing-large-packets-keeps-lead.md) | A leader that receives no full-sized packets stops all publishing, and keeps the lead and its shards |
| [order-leader-sending-no-large-packets-keeps-lead](order-leader-sending-no-large-packets-keeps-lead.md) | A leader whose large packets reach no follower commits nothing, and keeps the lead |
| [order-move-to-slow-node-waits-unexplained](order-move-to-slow-node-waits-unexplained.md) | `admin move` to a node that is listed as slow waits without saying why |
| [order-moves-keep-idle-publishers](order-moves-keep-idle-publishers.md) | Dead publishers never expired while their shard moved more often than `publisher.expiry` |
| [order-one-large-batch-jams-all-brokers](order-one-large-batch-jams-all-brokers.md) | One batch that took over 10 s to copy stopped publishing on all brokers |
| [order-open-batches-pass-the-buffer](order-open-batches-pass-the-buffer.md) | Many lingering publishers take more memory than the client's `bufferBytes` |
| [order-queued-closes-leave-identities](order-queued-closes-leave-identities.md) | A distant client that closes thousands of publishers leaves many of their identities behind |
| [order-reshard-returns-early](order-reshard-returns-early.md) | Amid an earlier reshard, `admin reshard` can return before the shards are equal |
| [order-sequencer-cut-from-brokers-keeps-shards](order-sequencer-cut-from-brokers-keeps-shards.md) | A sequencer that no broker can reach keeps its shards, so their publishers stall while the status says ready |
| [order-stuck-indexer-keeps-its-buckets](order-stuck-indexer-keeps-its-buckets.md) | A stuck indexer stops Kafka's clients until an operator moves its shards |
| [peers-late-commit-revives-deleted-group](peers-late-commit-revives-deleted-group.md) | A standalone Kafka consumer's late commit brings its deleted group back |
| [peers-late-kafka-admin-call-erases-topic](peers-late-kafka-admin-call-erases-topic.md) | A Kafka admin call that lay in a paused listener erases newer records |
| [peers-late-kafka-delete-erases-weft-group](peers-late-kafka-delete-erases-weft-group.md) | A late `DeleteGroups` erases the commits of a newer group of Weft's readers |
| [reader-of-many-topics-told-falsely](reader-of-many-topics-told-falsely.md) | A reader of thousands of topics was told of a trim that had taken nothing of its own |
| [readers-delete-records-leaves-older-files](readers-delete-records-leaves-older-files.md) | After a forced trim, `DeleteRecords` succeeded and readers still got the deleted records |
| [readers-lag-omits-files-before-forced-trim](readers-lag-omits-files-before-forced-trim.md) | After a forced trim, a Kafka group's exact lag left out archived records that it had yet to read |
| [readers-recent-time-needs-store](readers-recent-time-needs-store.md) | While the store was away, a reader or a reset from a recent time failed |
| [recipe-worker-forgets-its-place](recipe-worker-forgets-its-place.md) | The exactly-once worker repeats or skips input once its checkpoints have been trimmed |
| [record-calls-after-close-hang](record-calls-after-close-hang.md) | After `Weft.close()`, calls on an earlier `Log`, `Groups` or `Admin` hung for ever |
| [record-conflict-names-stale-position](record-conflict-names-stale-position.md) | On a compacted topic, a conflict named a message that had been replaced before the call began |
| [record-http-end-below-from](record-http-end-below-from.md) | An HTTP read from the end said that it stopped before it began |
| [record-one-bad-tls-address-locks-clients-out](record-one-bad-tls-address-locks-clients-out.md) | If the first server's certificate was bad, no new client got in |
| [record-second-reader-makes-catch-up-sleep](record-second-reader-makes-catch-up-sleep.md) | With a second reader in its client, a loop that caught up slept for its poll's whole timeout |
| [record-sized-topic-hidden-early](record-sized-topic-hidden-early.md) | With no fault, a topic keeps less than its `retention.bytes` |
| [recovery-excuses-offsets-that-lost-records](recovery-excuses-offsets-that-lost-records.md) | After a recovery gave up a partition's records, an older Kafka commit passed a later trim untold |
| [recovery-gives-up-what-a-file-still-has](recovery-gives-up-what-a-file-still-has.md) | A recovery gives up a message that a kept topic's file still has |
| [recovery-ignores-accept-repeats](recovery-ignores-accept-repeats.md) | `weft admin recover --accept-repeats` ignored that flag while the root had no leader |
| [recovery-plan-waits-for-stalled-refill](recovery-plan-waits-for-stalled-refill.md) | A recovery's plan waits for minutes when an object is lost and the topic index has stopped |
| [recovery-without-loss-renumbers-last-record](recovery-without-loss-renumbers-last-record.md) | A recovery that lost no message gave the log's last record a new Kafka offset |
| [redo-second-recovery-repeats-untold](redo-second-recovery-repeats-untold.md) | After a second recovery, a name whose count is only a lower bound opens without consent, and repeats kept messages |
| [relays-wait-in-turn-for-a-slow-one](relays-wait-in-turn-for-a-slow-one.md) | Relay after relay waited for the same slow one |
| [reset-across-releases-skips-archive](reset-across-releases-skips-archive.md) | A new group's reset to the start skipped the archive, if the command or the next member was of release 0.4 |
| [retest-bulk-admin-calls-time-out](retest-bulk-admin-calls-time-out.md) | Pipelined Kafka admin calls each wait half a second, so a bulk deletion times out |
| [retest-describe-cluster-lists-wrong-nodes](retest-describe-cluster-lists-wrong-nodes.md) | After a listener returns, librdkafka's `describe_cluster` repeats nodes and gives wrong addresses |
| [retest-emptied-group-ends-idle-kcat](retest-emptied-group-ends-idle-kcat.md) | With one listener, a group that empties ends every `kcat -P` that waits for its first input |
| [retest-kept-reset-false-loss-of-added-topic](retest-kept-reset-false-loss-of-added-topic.md) | After a reset to `kept:0`, a member was told of the tombstones of a topic that it added |
| [retest-other-groups-stall-assigned-commits](retest-other-groups-stall-assigned-commits.md) | While other groups come and go, commits of librdkafka's standalone consumers take seconds or fail |
| [retest-resumed-reader-misses-hidden-tombstone](retest-resumed-reader-misses-hidden-tombstone.md) | A reader that resumed passed over a hidden tombstone, if added partitions had moved its key |
| [rights-chunked-posts-pass-the-quota](rights-chunked-posts-pass-the-quota.md) | Streamed HTTP publishes passed a user's `publish.rate` many times over |
| [rights-conditional-publish-loses-lines-to-quota](rights-conditional-publish-loses-lines-to-quota.md) | Under a quota, `weft publish --if-unchanged-since` lost lines instead of slowing its input |
| [rights-describe-names-hidden-topics](rights-describe-names-hidden-topics.md) | `weft groups describe` shows a Kafka group's offsets in topics that the user may not see |
| [rights-describe-names-topics-of-own-groups](rights-describe-names-topics-of-own-groups.md) | `weft groups describe` of a group of Weft's own readers names topics that the user may not see |
| [rights-group-star-sees-every-topic](rights-group-star-sees-every-topic.md) | A user with `--group '*'` sees every topic's name, count and rate |
| [rights-limited-groups-lag-omits-deleted-topic](rights-limited-groups-lag-omits-deleted-topic.md) | A group with limited rights shows an exact lag of 0 while it has unread messages of a deleted topic |
| [rights-limited-http-reader-gets-false-410](rights-limited-http-reader-gets-false-410.md) | Over HTTP, a user with limited rights is told of a loss when only others' messages were trimmed |
| [rights-lowered-quota-loses-lines](rights-lowered-quota-loses-lines.md) | Lowering a quota made a running `weft publish` lose lines |
| [rights-metrics-name-other-users](rights-metrics-name-other-users.md) | Any user's `/metrics` names the other users and their traffic |
| [rights-one-http-user-crowds-out-others](rights-one-http-user-crowds-out-others.md) | In a full cluster, the HTTP user with the most connections took nearly all of its node's share |
| [rights-one-user-takes-all-connections](rights-one-user-takes-all-connections.md) | One user within its quota takes every connection, and the admin cannot get in to revoke it |
| [rights-one-user-takes-all-groups](rights-one-user-takes-all-groups.md) | One user's groups can take all the room, and another user's first group is refused |
| [rights-one-user-takes-all-idempotency-keys](rights-one-user-takes-all-idempotency-keys.md) | One user within its quota uses up the `Idempotency-Key`s of all users for a day |
| [rights-one-user-takes-all-partitions](rights-one-user-takes-all-partitions.md) | One user within a quota of 50 topics keeps all others from creating a topic through Kafka |
| [rights-quota-drops-acks-0-records](rights-quota-drops-acks-0-records.md) | Under a quota, Kafka records sent with `acks=0` before a close were dropped |
| [rights-revoked-user-keeps-http-connections](rights-revoked-user-keeps-http-connections.md) | A revoked user's idle HTTP connections stay open, and go on locking others out |
| [rights-slow-upload-refuses-others-reads](rights-slow-upload-refuses-others-reads.md) | One slow HTTP upload made a node refuse every other user's reads |
| [rights-small-gaps](rights-small-gaps.md) | Five small gaps in rights, quotas and shared queues |
| [rights-throttled-archive-read-fails](rights-throttled-archive-read-fails.md) | A read of the archive failed when it had to wait for its quota |
| [rights-waiting-consumers-pass-the-quota](rights-waiting-consumers-pass-the-quota.md) | Kafka consumers that wait at the end passed their user's `read.rate` many times over |
| [rights-wide-groups-hide-everyones-lag](rights-wide-groups-hide-everyones-lag.md) | One user's groups over many topics take every group's lag out of the metrics |
| [salvage-first-batches-put-commit-out-of-range](salvage-first-batches-put-commit-out-of-range.md) | A recovery of the log's first batches puts a Kafka commit out of range that has lost nothing |
| [salvage-lost-newest-objects-cannot-be-recovered](salvage-lost-newest-objects-cannot-be-recovered.md) | If the bucket has lost its newest objects, `recover` says that there is nothing to recover |
| [salvage-missing-object-discards-later-ones](salvage-missing-object-discards-later-ones.md) | One missing object makes a recovery give up later batches that the bucket has |
| [salvage-name-resumes-past-lost-object](salvage-name-resumes-past-lost-object.md) | A named publisher resumes past messages that a recovery gave up with a lost object |
| [salvage-recover-overwrites-log-with-foreign-one](salvage-recover-overwrites-log-with-foreign-one.md) | `weft admin recover` overwrites a voter's own root log with another cluster's |
| [salvage-rollback-after-trim-drops-archived-messages](salvage-rollback-after-trim-drops-archived-messages.md) | After a rollback, kept topics lose what was trimmed since, though their files have it |
| [salvage-rollback-locks-out-kafka-producers](salvage-rollback-locks-out-kafka-producers.md) | After a recovery from an old root log, Kafka's producers without idempotence cannot write |
| [salvage-second-loss-is-not-named](salvage-second-loss-is-not-named.md) | A plan says that the log has a lost file's messages, though an earlier recovery gave them up |
| [second-idle-purge-refuses-later-changes](second-idle-purge-refuses-later-changes.md) | A deletion of records that found nothing made librdkafka's next change of that topic fail |
| [second-new-groups-first-commit-fails-after-listener-stops](second-new-groups-first-commit-fails-after-listener-stops.md) | After a listener had stopped, librdkafka's idle admin client could not set a new group's offsets |
| [second-purge-refused-by-its-own-parts](second-purge-refused-by-its-own-parts.md) | A purge of all partitions by librdkafka's admin client was refused for its own parts |
| [sized-topic-hidden-early](storage/sized-topic-hidden-early.md) | A topic with `retention.bytes` kept less than that |
| [slow-key-reader-never-finishes](slow-key-reader-never-finishes.md) | A slow reader of one busy key of a compacted topic never reached its end |
| [slow-readers-of-large-messages-hold-up-others](slow-readers-of-large-messages-hold-up-others.md) | Slow readers of large messages keep readers of small ones waiting |
| [small-answers-cut-reader-off](small-answers-cut-reader-off.md) | Several small answers from the disk cut a healthy reader off |
| [starved-broker-raises-p99](starved-broker-raises-p99.md) | A broker with a fifth of its processor can raise publishers' p99 by more than half |
| [starved-index-server-left-late](starved-index-server-left-late.md) | A reader stayed for over a second with a starved index server |
| [starved-nodes-count-their-own-stalls](starved-nodes-count-their-own-stalls.md) | Starved nodes took their own stalls for others' silence, and batches timed out |
| [starved-reader-downloads-twice](starved-reader-downloads-twice.md) | A reader on a starved link threw away pushed records, and fetched them again |
| [starved-relay-hidden-by-small-delays](starved-relay-hidden-by-small-delays.md) | A reader stayed for over a second with a relay that was short of processors |
| [steady-restart-counts-as-many-failovers](steady-restart-counts-as-many-failovers.md) | Long after a restart the shards moved again, and calls that were under way could end as unknown |
| [steady-stalled-root-restarts-shards](steady-stalled-root-restarts-shards.md) | When the voters' disks hang for some seconds, healthy shards may be restarted twice |
| [store-busy-lane-hides-hung-lane](store-busy-lane-hides-hung-lane.md) | A broker does not notice that one lane's append hangs while another lane writes to the same disk |
| [store-damaged-old-copy-hides-repaired-one](store-damaged-old-copy-hides-repaired-one.md) | A damaged copy on a disk that returned hid the repaired copy on the broker's other disk |
| [store-disk-test-hides-hung-append](store-disk-test-hides-hung-append.md) | A broker whose appends hung said that it had room after each test of its disk |
| [store-failed-disk-listing-ends-node](store-failed-disk-listing-ends-node.md) | A broker exited when one of its disks failed so that the folder could not be listed |
| [store-hung-disk-blocks-start](store-hung-disk-blocks-start.md) | A broker with several disks never started while one of them hung, and did not say why |
| [store-hung-read-stops-repair-unseen](store-hung-read-stops-repair-unseen.md) | One file whose reads hung stopped all repair onto its broker, which still counted as fit |
| [store-lasting-read-errors-count-as-lost-log](store-lasting-read-errors-count-as-lost-log.md) | Read errors of over 6 s on the only whole root log let the voters start from an old one |
| [store-passing-read-errors-destroy-root-log](store-passing-read-errors-destroy-root-log.md) | Read errors that passed made a starting voter cut its intact root log, and delete the original |
| [store-read-error-at-start-deletes-old-journal](store-read-error-at-start-deletes-old-journal.md) | A read error in the first start after a power cut under 0.3 destroyed confirmed bytes of a copy |
| [store-read-errors-at-start-never-retried](store-read-errors-at-start-never-retried.md) | Read errors during a start stopped the log after they had passed |
| [store-ready-while-disks-lack-inodes](store-ready-while-disks-lack-inodes.md) | Status and `/ready` said ready while disks without free inodes let no publish through |
| [store-recovered-disk-never-freed](store-recovered-disk-never-freed.md) | A disk that failed for a while kept all its old copies, and no trim freed them |
| [store-repair-keeps-choosing-disk-without-inodes](store-repair-keeps-choosing-disk-without-inodes.md) | Repair never ended if the emptier of a broker's disks could make no new file |
| [store-scrub-stops-at-failed-disk](store-scrub-stops-at-failed-disk.md) | One failed disk stopped the scrub of a broker's other disks |
| [store-short-copy-stops-repair-for-good](store-short-copy-stops-repair-for-good.md) | A copy that was too short gave repair none of its last records, so the log stopped for good |
| [store-spare-file-error-stops-voter](store-spare-file-error-stops-voter.md) | A voter stopped after one error in lengthening its spare file |
| [store-stalled-disks-destroy-both-copies](store-stalled-disks-destroy-both-copies.md) | Disks that stalled for over 20 s made brokers destroy both copies of a segment |
| [store-start-deletes-repaired-copy](store-start-deletes-repaired-copy.md) | A start deleted a repaired copy, and kept the bad file that it replaced |
| [store-unreadable-disk-keeps-taking-copies](store-unreadable-disk-keeps-taking-copies.md) | A disk that took writes but failed every read was never named, and kept getting copies |
| [store-voter-returns-to-failed-root-disk](store-voter-returns-to-failed-root-disk.md) | A voter whose root disk took no writes stopped at every start, and never moved to its other disk |
| [stress-compressed-batch-crashes-http-node](stress-compressed-batch-crashes-http-node.md) | One large compressed batch ran a node with 40 HTTP readers out of memory |
| [stress-compressible-messages-crash-archivers](stress-compressible-messages-crash-archivers.md) | Very compressible messages in many kept topics ran one archiver after another out of memory |
| [stress-many-keys-make-compaction-quadratic](stress-many-keys-make-compaction-quadratic.md) | With more keys than its table holds, compaction rewrites the whole backlog again and again |
| [third-straddling-substitute-vanishes](third-straddling-substitute-vanishes.md) | After a second recovery, readers of the whole log pass over the rest of a rebuilt batch that the log begins inside |
| [time-search-passes-uncounted-files](time-search-passes-uncounted-files.md) | After a forced trim or a recovery, Kafka's search by time passed over records in the archive |
| [topics-compact-delete-ignores-shown-retention](topics-compact-delete-ignores-shown-retention.md) | A `compact,delete` topic never expires, though `DescribeConfigs` shows a `retention.ms` |
| [topics-compacted-lag-counts-read-messages](topics-compacted-lag-counts-read-messages.md) | After a trim, a group's lag on a compacted topic counts messages that it has read, and is called exact |
| [topics-compacted-sized-topic-hidden-early](topics-compacted-sized-topic-hidden-early.md) | A compacted topic with `retention.bytes` loses live keys that lie within its limit |
| [topics-delete-empty-erases-archived-messages](topics-delete-empty-erases-archived-messages.md) | After a forced trim, `weft topics delete --empty` erases topics that keep messages in the archive |
| [topics-delete-races-with-publish](topics-delete-races-with-publish.md) | A message that races with its topic's deletion does not bring the topic back if another follows, and is then trimmed |
| [topics-delete-refuses-emptied-topic](topics-delete-refuses-emptied-topic.md) | `weft topics delete` does not take a topic that `DeleteRecords` has emptied |
| [topics-earliest-offset-falls](topics-earliest-offset-falls.md) | A compacted partition's earliest offset falls after a trim |
| [topics-forced-trim-empties-sized-topic](topics-forced-trim-empties-sized-topic.md) | After a forced trim, a topic with `retention.bytes` hides all that it had archived |
| [topics-forgotten-conditional-name-turns-plain](topics-forgotten-conditional-name-turns-plain.md) | A deleted conditional topic's name takes plain messages once the root has dropped its record |
| [topics-held-batch-joins-recreated-topic](topics-held-batch-joins-recreated-topic.md) | A message that waits behind a missing batch does not bring its deleted topic back, and is then trimmed |
| [topics-late-registration-creates-deleted-topic](topics-late-registration-creates-deleted-topic.md) | A late copy of a broker's registration creates a deleted topic again |
| [topics-one-deleted-topic-blocks-deleting](topics-one-deleted-topic-blocks-deleting.md) | One deleted topic with a message in the log makes empty deleted topics count against the limit, until no topic can be deleted |
| [topics-paused-delete-erases-new-messages](topics-paused-delete-erases-new-messages.md) | A deletion of an empty topic that is held up for a second erases messages that were published and archived meanwhile |
| [topics-policy-append-uses-stale-table](topics-policy-append-uses-stale-table.md) | Appending to or subtracting from `cleanup.policy` just after a topic was made turns its compaction off |
| [topics-sized-topic-hidden-early-after-more-partitions](topics-sized-topic-hidden-early-after-more-partitions.md) | After a partition is added, a topic's `retention.bytes` hides nearly all that it should keep |
| [topics-table-runs-nodes-out-of-memory](topics-table-runs-nodes-out-of-memory.md) | A table of topics within its stated limits runs a node of 1 GiB out of memory |
| [topics-unlimited-bytes-deletes-messages](topics-unlimited-bytes-deletes-messages.md) | Raising a topic's `retention.bytes` to unlimited deletes its archived messages |
| [try-publish-waits-for-room](try-publish-waits-for-room.md) | `tryPublish` can wait for room |
| [two-processes-behind-one-address](two-processes-behind-one-address.md) | Two processes behind one address each formed a root with another voter |
| [unsent-batch-times-out-late](unsent-batch-times-out-late.md) | A batch that never left is reported lost up to 2 ms after its timeout |
| [upgrade-failed-trim-deletes-later](upgrade-failed-trim-deletes-later.md) | An `admin trim` that had failed deleted the messages later |
| [upgrade-forced-trim-kills-old-voters](upgrade-forced-trim-kills-old-voters.md) | A forced trim during an upgrade from 0.3 stopped the voters that still ran 0.3 |
| [upgrade-from-0.1-full-disks-elect-no-leader](upgrade-from-0.1-full-disks-elect-no-leader.md) | Data of 0.1 on full disks elected no leader, so it could not be read |
| [upgrade-from-0.1-topics-get-one-partition](upgrade-from-0.1-topics-get-one-partition.md) | An upgrade from 0.1 gave topics one partition, though `kafka.partitions` was 4 |
| [upgrade-retention-goes-on-under-old-leader](upgrade-retention-goes-on-under-old-leader.md) | In an upgrade with Kafka listeners, retention goes on while a node of 0.3 leads |
| [upgrade-trim-succeeds-and-deletes-nothing](upgrade-trim-succeeds-and-deletes-nothing.md) | While a broker was down in an upgrade, `admin trim` reported success and deleted nothing |
| [upkeep-recovered-cluster-stops-at-later-restart](upkeep-recovered-cluster-stops-at-later-restart.md) | After a recovery that moved the brokers' start, a later restart stopped the log |
| [upkeep-restored-keeps-originals-page](upkeep-restored-keeps-originals-page.md) | A restored cluster that has copied everything still needs a page of the original's |
| [upkeep-restored-never-copies-file-put-back](upkeep-restored-never-copies-file-put-back.md) | A restored cluster never copies an object that was missing for a moment |
| [upkeep-sigterm-during-move-trims-log](upkeep-sigterm-during-move-trims-log.md) | A graceful restart of the broker that takes the others' excess trims the log |
| [use-added-node-lacks-archive-url](use-added-node-lacks-archive-url.md) | A node added with the settings that `weft admin add` prints stops Kafka's consumers of archived topics |
| [use-dispatch-spins-on-expired-events](use-dispatch-spins-on-expired-events.md) | The dispatch example hung where it should have refused to start |
| [use-first-retention-empties-sized-topic](use-first-retention-empties-sized-topic.md) | Setting the log's `retention.time` for the first time hides a sized topic's older messages at once |
| [use-group-cannot-go-on-after-loss](use-group-cannot-go-on-after-loss.md) | After a loss in the archive, `weft read --group` had no way to go on |
| [use-read-last-misses-live-key](use-read-last-misses-live-key.md) | `weft read --key K --last` sometimes printed nothing for a busy key |
| [use-worker-recipe-cannot-restart](use-worker-recipe-cannot-restart.md) | The exactly-once worker could not restart while it caught up on a compacted topic |

## Fixed earlier

### Voters, members and connections

| Bug | What happened |
| --- | --- |
| [badly-connected-witnesses-fell-healthy-nodes](cluster/badly-connected-witnesses-fell-healthy-nodes.md) | Two badly connected nodes had healthy ones declared dead, again and again |
| [callback-error-hangs-close](cluster/callback-error-hangs-close.md) | After a callback threw an Error, flush and close waited for ever |
| [closed-sockets-counted-twice](cluster/closed-sockets-counted-twice.md) | A flood of refused clients let some more in than the node had files to spare for |
| [cold-start-forgets-seated-spare](cluster/cold-start-forgets-seated-spare.md) | A cold start passed over a spare that had just been seated, and lost acknowledged messages with one lost disk |
| [crashing-voter-keeps-its-seat](cluster/crashing-voter-keeps-its-seat.md) | A voter that keeps crashing keeps its seat |
| [deleted-root-folder-stops-voter](cluster/deleted-root-folder-stops-voter.md) | A voter whose folder was deleted sometimes stopped, and gave no cause |
| [different-seeds-form-two-roots](cluster/different-seeds-form-two-roots.md) | First voters with different seeds formed two roots, which gave positions twice |
| [foreign-roster-trusted](cluster/foreign-roster-trusted.md) | A spare's roster of another cluster was trusted |
| [hung-voter-unseen-beside-a-dead-one](cluster/hung-voter-unseen-beside-a-dead-one.md) | A voter whose disk hung was not listed as absent while a second was down |
| [idle-client-loses-cluster](cluster/idle-client-loses-cluster.md) | A client that was idle while every node was replaced never found the cluster again |
| [init-running-forks-live-cluster](cluster/init-running-forks-live-cluster.md) | `weft init --running` was accepted by a healthy cluster once its seeds no longer voted |
| [large-cluster-does-not-form](cluster/large-cluster-does-not-form.md) | Connections between nodes had no bound, and clusters of 725 and 890 nodes did not form |
| [last-copy-beyond-64-brokers](cluster/last-copy-beyond-64-brokers.md) | Beyond 64 brokers, a disk that came back with the last copy was not found |
| [leader-dies-when-name-leads-to-other-voter](cluster/leader-dies-when-name-leads-to-other-voter.md) | The root's leader died when a running voter's name led to another voter |
| [leader-that-cannot-dial-fells-everyone](cluster/leader-that-cannot-dial-fells-everyone.md) | A node that could not dial was elected, and declared all healthy nodes dead again and again |
| [leader-without-new-connections-keeps-lead](cluster/leader-without-new-connections-keeps-lead.md) | A leader that took no new connections kept the lead |
| [listed-node-keeps-unreachable-leader](cluster/listed-node-keeps-unreachable-leader.md) | A leader without new connections kept the lead while another node was listed as slow |
| [move-waits-for-ever](cluster/move-waits-for-ever.md) | `weft admin move` waited for ever if its move was called off |
| [moved-cluster-never-starts](cluster/moved-cluster-never-starts.md) | With a raised `failure.timeout`, a cluster whose addresses had changed never started |
| [one-bad-spare-blocks-replacement](cluster/one-bad-spare-blocks-replacement.md) | One spare with a full disk blocked every replacement of a voter |
| [one-file-lowers-a-new-clusters-faults](cluster/one-file-lowers-a-new-clusters-faults.md) | One first voter's file could give a new cluster a lower f |
| [one-slow-name-starves-lookups](cluster/one-slow-name-starves-lookups.md) | One host name that got no answer held up the lookups of all others |
| [rack-restart-moves-copies-to-one-rack](cluster/rack-restart-moves-copies-to-one-rack.md) | After a rack had been off for half a minute, all copies were in the other |
| [refused-pings-look-dead](cluster/refused-pings-look-dead.md) | A node that was short of file descriptors was declared dead again and again |
| [refused-reset-takes-effect](cluster/refused-reset-takes-effect.md) | A group's reset or deletion was reported as refused, and had taken effect |
| [restart-hides-wiped-voters](cluster/restart-hides-wiped-voters.md) | Restarting two wiped voters hid their loss, and positions were acknowledged twice in one history |
| [restarted-seeds-never-join](cluster/restarted-seeds-never-join.md) | Seeds that no longer voted never joined after they restarted together |
| [retired-voters-fork-the-log](cluster/retired-voters-fork-the-log.md) | Voters that were replaced long ago started a root of their own after one outdated disk |
| [seating-waits-for-ticks](cluster/seating-waits-for-ticks.md) | With a long election timeout, a restarted voter was seated slowly |
| [second-process-never-stops](cluster/second-process-never-stops.md) | A second process at a node's advertised address never stopped |
| [second-process-shares-seat](cluster/second-process-shares-seat.md) | Two processes held one voter's seat after a cold start, and acknowledged messages were lost |
| [second-process-takes-leaders-seat](cluster/second-process-takes-leaders-seat.md) | A second process with the leader's id voted as the leader, and acknowledged messages were lost |
| [shared-address-hangs-clients](cluster/shared-address-hangs-clients.md) | A node that advertised another's address was let in, and clients then hung |
| [slow-leader-blames-a-peer](cluster/slow-leader-blames-a-peer.md) | A leader whose own link was capped blamed a healthy voter |
| [spare-seated-by-stopped-root-never-starts](cluster/spare-seated-by-stopped-root-never-starts.md) | A spare that the stopped root had seated stops at every start once the latest disks are back |
| [stale-name-stops-node](cluster/stale-name-stops-node.md) | A name that still led to another node stopped a node, or a cold start for good |
| [stalled-frames](cluster/stalled-frames.md) | A few paused publishers could shut out others' large frames |
| [too-few-seeds](cluster/too-few-seeds.md) | Fewer than 2f+1 seeds were accepted, and acknowledged messages were then lost within f |
| [two-nodes-on-a-machine-hide-no-new-connections](cluster/two-nodes-on-a-machine-hide-no-new-connections.md) | A leader whose machine took no new connections kept the lead, if a second node ran there |
| [unjoined-voter-not-absent](cluster/unjoined-voter-not-absent.md) | A first voter that never joined was not listed as absent |
| [voter-without-root-role-blocks-cold-start](cluster/voter-without-root-role-blocks-cold-start.md) | A cold start waited for a voter that ran without its role, and gave the wrong advice |
| [voters-end-on-one-machine](cluster/voters-end-on-one-machine.md) | One machine's maintenance left two of three voters on another machine for good |

### Kafka's other clients

| Bug | What happened |
| --- | --- |
| [commit-with-epoch-0-skips-after-recovery](kafka/commit-with-epoch-0-skips-after-recovery.md) | After a recovery or a restore, a Kafka commit with the leader epoch 0 made its group skip |
| [deleted-topic-skips-untold](kafka/deleted-topic-skips-untold.md) | After a topic is deleted and made again, a Kafka consumer passes its unread, trimmed records untold |
| [describe-configs-stops-nodes](kafka/describe-configs-stops-nodes.md) | One Kafka request of legal size stopped the node that got it |
| [drain-hides-last-kafka-listener](kafka/drain-hides-last-kafka-listener.md) | A drain hides the last Kafka listener |
| [empty-batch-ends-kafka-python](kafka/empty-batch-ends-kafka-python.md) | The listener's empty batch ends the consumers of kafka-python 2.0.2 |
| [first-latest-offset-too-high-sarama-replays](kafka/first-latest-offset-too-high-sarama-replays.md) | A topic's first latest offsets were too high, and then fell |
| [header-name-changed](kafka/header-name-changed.md) | A header's name that was not UTF-8 was acknowledged and stored changed |
| [java-delete-erases-live-kafka-group](kafka/java-delete-erases-live-kafka-group.md) | `weft.groups().delete` erased the offsets of a Kafka group that had running members |
| [kafka-acks0-lost-long-after-move](kafka/kafka-acks0-lost-long-after-move.md) | With acks=0, records for the right leader were dropped at any time after their partition had moved |
| [kafka-answers-that-end-clients](kafka/kafka-answers-that-end-clients.md) | Some answers to a passing failure ended a Kafka client, and a batch with acks=0 was lost at a close |
| [kafka-commit-with-unset-epoch](kafka/kafka-commit-with-unset-epoch.md) | A Kafka commit whose leader epoch was left at 0 was refused |
| [kafka-key-split-between-members](kafka/kafka-key-split-between-members.md) | One key from a librdkafka producer went to two members of a key-sharing group |
| [kafka-late-commit-undoes-rewind](kafka/kafka-late-commit-undoes-rewind.md) | A late commit undid a member's rewind and its later commit |
| [kafka-late-delete-erases-offsets](kafka/kafka-late-delete-erases-offsets.md) | A listener that woke carried out an old DeleteGroups, and erased offsets that were committed since |
| [kafka-latest-below-earliest](kafka/kafka-latest-below-earliest.md) | After a trim and a crash, a partition's latest offset was below its earliest |
| [kafka-librdkafka-fatal-after-pause](kafka/kafka-librdkafka-fatal-after-pause.md) | One paused node ended librdkafka's idempotent producers |
| [kafka-librdkafka-fatal-unknown-producer](kafka/kafka-librdkafka-fatal-unknown-producer.md) | A failed listener and a refused first batch ended librdkafka's idempotent producer |
| [kafka-librdkafka-unstable-commit-resets](kafka/kafka-librdkafka-unstable-commit-resets.md) | librdkafka reset a partition whose committed offset could not be read |
| [kafka-live-weft-group-shown-empty](kafka/kafka-live-weft-group-shown-empty.md) | Kafka's tools showed a group of Weft's readers as empty |
| [kafka-names-deletable](kafka/kafka-names-deletable.md) | The names of Kafka's idempotent producers could be deleted, and a retry was then stored twice |
| [kafka-producer-leads](kafka/kafka-producer-leads.md) | Four leads on Kafka's producers |
| [kafka-producer-not-fenced-by-second-restore](kafka/kafka-producer-not-fenced-by-second-restore.md) | An idempotent Kafka producer carried on after the restore of a backup of an earlier history |
| [kafka-queued-record-outlives-recovery](kafka/kafka-queued-record-outlives-recovery.md) | A Kafka record that waited in a listener was ordered after a recovery |
| [kafka-reset-to-earliest-goes-to-end](kafka/kafka-reset-to-earliest-goes-to-end.md) | kafkajs's reset to the earliest offset sent a group to the end of the topic |
| [kafka-static-member-fenced](kafka/kafka-static-member-fenced.md) | A static member was fenced when its coordinator failed, though it had no rival |
| [kafka-topic-shrinks-after-recovery](kafka/kafka-topic-shrinks-after-recovery.md) | After a recovery, a Kafka topic was shown with the default number of partitions |
| [kafka-topic-table-full-early](kafka/kafka-topic-table-full-early.md) | Kafka's table of topics was full at about 7,000 long names, and the client was told of a timeout |
| [kafka-trim-forgotten-later](kafka/kafka-trim-forgotten-later.md) | A partition's earliest offset fell after a trim, and consumers passed trimmed records untold |
| [kafka-trim-untold-many-partitions](kafka/kafka-trim-untold-many-partitions.md) | Above 32,768 partitions, a trim left some topics' consumers untold |
| [kafka-whole-log-lag-counts-hidden-topics](kafka/kafka-whole-log-lag-counts-hidden-topics.md) | A limited user's Kafka group on `__weft_log` had a lag of messages that it may not read |
| [later-kafka-python-never-reaches-end](kafka/later-kafka-python-never-reaches-end.md) | kafka-python 2.0.6 with a client id of its own could stay short of a partition's latest offset |
| [librdkafka-time-search-skips-to-end](kafka/librdkafka-time-search-skips-to-end.md) | A librdkafka consumer that started at a time started at the end, if the search was slow |
| [lowered-expiry-ends-idle-publisher](kafka/lowered-expiry-ends-idle-publisher.md) | Lowering publisher.expiry ended an idle publisher as "unknown" |
| [lowered-retention-skips-untold](kafka/lowered-retention-skips-untold.md) | Lowering retention.time made Kafka consumers pass trimmed records untold |
| [many-topics-in-one-request-time-out](kafka/many-topics-in-one-request-time-out.md) | One request that created thousands of topics with long names failed every time |
| [migrated-group-shown-empty](kafka/migrated-group-shown-empty.md) | Kafka's tools showed Weft's readers as an empty group, if its name had just been a Kafka group's |
| [neighbour-reorders-producer](kafka/neighbour-reorders-producer.md) | An innocent producer made another's records fail, come twice or come out of order |
| [python-clients-cannot-log-in](kafka/python-clients-cannot-log-in.md) | aiokafka and kafka-python 2.0.2 could not log in with a token |
| [raised-expiry-drops-offsets-early](kafka/raised-expiry-drops-offsets-early.md) | After `kafka.group.expiry` was raised, an idle group lost its offsets early |
| [refused-batch-drops-others-acks0](kafka/refused-batch-drops-others-acks0.md) | One producer's refused batch dropped other producers' records with acks=0 |
| [routing-no-longer-gives-partition](kafka/routing-no-longer-gives-partition.md) | A copy with a Kafka record's routing number can land in another partition |
| [sarama-never-recovers](kafka/sarama-never-recovers.md) | Idempotent producers of sarama up to 1.47 never recovered from a failure |
| [static-member-fenced-after-outage](kafka/static-member-fenced-after-outage.md) | A static member was fenced after an outage, though it had no rival |
| [trim-between-pieces-untold](kafka/trim-between-pieces-untold.md) | A trim just after an upgrade from 0.1 goes untold to consumers of many topics |
| [trim-untold-beyond-summaries](kafka/trim-untold-beyond-summaries.md) | Beyond the root's room for summaries, Kafka's consumers passed trimmed records untold |
| [trimmed-before-kafka-skips-untold](kafka/trimmed-before-kafka-skips-untold.md) | Records that were trimmed before Kafka's clients used their topic are passed untold |
| [untold-trims-elsewhere](kafka/untold-trims-elsewhere.md) | Kafka consumers pass trimmed records untold after a trim of a stopped or full log, and in two more cases |
| [weft-reader-hides-kafka-group](kafka/weft-reader-hides-kafka-group.md) | One of Weft's readers under a Kafka group's name made its lag false, and let a reset succeed that moved nothing |
| [wide-group-cannot-commit](kafka/wide-group-cannot-commit.md) | A Kafka consumer of 9,000 partitions could not commit |
| [woken-listener-stores-twice](kafka/woken-listener-stores-twice.md) | A listener that woke stored a batch which its successor had refused, so an idempotent producer stored it twice |

### kafkajs

| Bug | What happened |
| --- | --- |
| [java-2-0-producer-stuck-at-stand-in](kafkajs/java-2-0-producer-stuck-at-stand-in.md) | After node 1's restart, a producer of Java's client 2.0 stayed at the stand-in |
| [kafkajs-and-sarama-share-a-writer](kafkajs/kafkajs-and-sarama-share-a-writer.md) | kafkajs and sarama with one client id fenced each other |
| [kafkajs-equal-send-dropped](kafkajs/kafkajs-equal-send-dropped.md) | A new send of an idempotent kafkajs was dropped, if one that failed had equal records |
| [kafkajs-large-send-fails-unclearly](kafkajs/kafkajs-large-send-fails-unclearly.md) | A send of kafkajs above 32 MiB failed late, with a connection error |
| [kafkajs-loses-after-upgrade](kafkajs/kafkajs-loses-after-upgrade.md) | kafkajs lost sent records until it had fetched metadata after an upgrade |
| [kafkajs-overtaken-retry-stored-twice](kafkajs/kafkajs-overtaken-retry-stored-twice.md) | An idempotent kafkajs stored a retry twice if another send had overtaken it |
| [kafkajs-runs-out-of-retries-after-upgrade](kafkajs/kafkajs-runs-out-of-retries-after-upgrade.md) | kafkajs runs out of retries after an upgrade |
| [kafkajs-send-after-failed-send-dropped](kafkajs/kafkajs-send-after-failed-send-dropped.md) | A new send of an idempotent kafkajs was dropped, if its last one had failed and had equal records |
| [kafkajs-send-loses-records](kafkajs/kafkajs-send-loses-records.md) | kafkajs lost records of a successful send() when a listener died |
| [kafkajs-sendbatch-split-between-homes](kafkajs/kafkajs-sendbatch-split-between-homes.md) | kafkajs lost a topic of a `sendBatch()` if its home changed while it connected |
| [kafkajs-sendbatch-stored-twice-at-move](kafkajs/kafkajs-sendbatch-stored-twice-at-move.md) | An idempotent kafkajs stores a `sendBatch()` twice if its home changes while it connects |
| [kafkajs-sends-fail-at-stand-in](kafkajs/kafkajs-sends-fail-at-stand-in.md) | While node 1 had no listener, an idempotent kafkajs's first sends could fail |
| [kafkajs-sends-nothing-after-hang](kafkajs/kafkajs-sends-nothing-after-hang.md) | After a listener hung and died, kafkajs reported thousands of sends as done, and none was stored |
| [kafkajs-stuck-at-starting-listener](kafkajs/kafkajs-stuck-at-starting-listener.md) | kafkajs never recovered from a listener that had yet to reach its cluster |
| [kafkajs-third-try-stored-twice](kafkajs/kafkajs-third-try-stored-twice.md) | An idempotent kafkajs stored a send twice if it had not heard that a retry was refused |

### Publishers and names

| Bug | What happened |
| --- | --- |
| [batch-default-timestamp](publishing/batch-default-timestamp.md) | In a MessageBatch, the default timestamp was the one given to the first message |
| [body-check-outside-the-budget](publishing/body-check-outside-the-budget.md) | Each lane's check of a compressed batch took up to 32 MiB outside the memory budget |
| [cut-off-broker-refuses-by-old-size-limit](publishing/cut-off-broker-refuses-by-old-size-limit.md) | A broker that was cut off refused messages by a size limit that had been raised |
| [deleted-topic-created-again-wrongly](publishing/deleted-topic-created-again-wrongly.md) | A deleted topic came back outside its user's quota, or without its retention |
| [failed-publish-drops-or-blanks-others](publishing/failed-publish-drops-or-blanks-others.md) | An error while a batch was built damaged or dropped other messages |
| [far-client-starved](publishing/far-client-starved.md) | A client that was further away could never join a busy group, or make an admin's change |
| [idle-publishers-refused-as-too-many](publishing/idle-publishers-refused-as-too-many.md) | Idle publishers lost messages as "too many publishers", below the limit |
| [late-open-revives-deleted-name](publishing/late-open-revives-deleted-name.md) | A late copy of an open brought a publisher's deleted name back |
| [one-thin-broker-holds-publisher](publishing/one-thin-broker-holds-publisher.md) | A thin link to one broker held a publisher for 15 s, and two lost its messages |
| [oversized-line-loses-good-ones](publishing/oversized-line-loses-good-ones.md) | A message that broke a limit was never refused on a thin link, and those behind it were lost |
| [overtaken-topic-passes-quota](publishing/overtaken-topic-passes-quota.md) | A topic beyond `topics.max` could take a message while others used up the quota |
| [paused-broker-refuses-existing-topic](publishing/paused-broker-refuses-existing-topic.md) | A broker that missed a change of topics.max refused a topic that exists |
| [publishers-stay-on-a-crowded-broker](publishing/publishers-stay-on-a-crowded-broker.md) | Slow publishers stayed on a crowded broker for seconds |
| [refused-topics-take-good-messages](publishing/refused-topics-take-good-messages.md) | Messages that were refused for their topics took the publisher's good ones with them |
| [repeated-deletion-takes-reopened-name](publishing/repeated-deletion-takes-reopened-name.md) | A deletion whose answer was lost also deleted the name's next life |
| [reshard-locks-everyone-out](publishing/reshard-locks-everyone-out.md) | `weft admin reshard 256` shut every client out of a small cluster, and could not be undone |
| [resume-matches-across-topics](publishing/resume-matches-across-topics.md) | A resume skipped lines for messages that the name had on another topic |
| [resume-refused-after-split-batch](publishing/resume-refused-after-split-batch.md) | publish --resume refused the same input if the run had ended within a split batch |
| [resume-trusts-stale-note](publishing/resume-trusts-stale-note.md) | publish --resume skipped lines for messages that another program had published |
| [slow-link-publisher-loses-message](publishing/slow-link-publisher-loses-message.md) | A publisher on a thin link resent until its message was lost |
| [small-faults](publishing/small-faults.md) | Three small faults of the client |
| [small-publisher-faults](publishing/small-publisher-faults.md) | Two names shared one count, and a long linger lost messages |
| [trickle-starves-slow-publishers](publishing/trickle-starves-slow-publishers.md) | While retention was behind, a publisher with a slow link could get nothing through |
| [two-refused-topics-lose-good-messages](publishing/two-refused-topics-lose-good-messages.md) | Two refused topics in one batch made its good messages time out |

### Readers and groups

| Bug | What happened |
| --- | --- |
| [close-commits-unhandled](reading/close-commits-unhandled.md) | With the manual's listener, an exception in the loop committed past messages that were never handled |
| [close-still-commits-unhandled](reading/close-still-commits-unhandled.md) | A listener's commit in `close()` could still pass messages that were not handled |
| [closed-readers-keep-filters](reading/closed-readers-keep-filters.md) | The filters of closed readers filled the nodes, and the next reader hung |
| [commit-after-rewind-fenced](reading/commit-after-rewind-fenced.md) | After a seek back to its last commit, a member's chosen position was refused or not stored |
| [commit-after-trim-seek-stores-nothing](reading/commit-after-trim-seek-stores-nothing.md) | Just after the seek that follows a trim, a commit of earlier work succeeded and stored nothing |
| [commit-each-overflows](reading/commit-each-overflows.md) | The manual's loop with `commitAsync` lost most commits, and a join then repeated thousands of messages |
| [commit-stores-nothing](reading/commit-stores-nothing.md) | Commits succeeded and stored nothing for keys that had just been gained |
| [commit-waits-minutes](reading/commit-waits-minutes.md) | In an outage, `commit()` blocked for 15 s more for each `commitAsync` before it |
| [cut-off-shard-holds-members](reading/cut-off-shard-holds-members.md) | A node that was cut off kept its group members, who could not commit and read on beside their successors |
| [dead-index-connections-hang-client](reading/dead-index-connections-hang-client.md) | A client whose connections had gone silent could not ask for bounds or open readers |
| [deleted-group-takes-its-old-fence](reading/deleted-group-takes-its-old-fence.md) | A deleted group took a commit under its old fence, if that was 0 |
| [deleted-groups-fill-memory](reading/deleted-groups-fill-memory.md) | Deleted groups that had used no fence filled the sequencers' memory |
| [deletion-races](reading/deletion-races.md) | A record can arrive while its Kafka topic is deleted, and a topic beyond topics.max can take a message |
| [example-dead-after-outage](reading/example-dead-after-outage.md) | The dispatch example took no event after an outage of a minute |
| [expiry-unknown](reading/expiry-unknown.md) | A batch that waited out a cut was sent under an expired identity |
| [false-stall-when-idle](reading/false-stall-when-idle.md) | `stallTimeout` made polls throw on a healthy cluster whose log was only idle |
| [feed-heartbeats-pass-their-bound](reading/feed-heartbeats-pass-their-bound.md) | A filtered reader on 256 relays got more frames than its test allows |
| [filtered-compressed-oom](reading/filtered-compressed-oom.md) | One filtered reader of compressed batches stopped the nodes in turn |
| [finished-member-keeps-keys](reading/finished-member-keeps-keys.md) | A member that has finished and stays open was given keys that nobody then read |
| [finished-workers-leave-messages-unread](reading/finished-workers-leave-messages-unread.md) | All workers of a batch job finished, and some messages had been handed to none |
| [flipped-commit-skips](reading/flipped-commit-skips.md) | One flipped bit in a commit made a group skip messages |
| [flipped-index-entry](reading/flipped-index-entry.md) | One flipped bit gave a reader messages at wrong positions |
| [flipped-length-hangs-reader](reading/flipped-length-hangs-reader.md) | One flipped bit in a frame's length hung a reader, with no error |
| [idle-position-commit-skips](reading/idle-position-commit-skips.md) | A late commit of an idle member's position counted for keys that it had gained since |
| [interrupted-open-leaves-member](reading/interrupted-open-leaves-member.md) | An interrupted `open()` left a member that nobody could close |
| [late-commit-after-seek-skips](reading/late-commit-after-seek-skips.md) | After a seek, a late commit counted for keys that were gained since |
| [late-fetches-hold-a-loop](reading/late-fetches-hold-a-loop.md) | Fetches that waited for late brokers kept a reader from asking the others |
| [late-join-old-topics](reading/late-join-old-topics.md) | A paused node put a group's old topics back, and the group was then refused until it was reset |
| [late-revoke](reading/late-revoke.md) | A revocation that had succeeded took effect again later, and revoked the user's new token |
| [listener-checked-exception](reading/listener-checked-exception.md) | A listener that threw anything but a `RuntimeException` made the reader lose its assignment |
| [malformed-body-reads-empty](reading/malformed-body-reads-empty.md) | A message with a malformed body was acknowledged, and read as an empty one |
| [poll-out-of-memory-skips](reading/poll-out-of-memory-skips.md) | A poll that ran out of memory moved the reader past messages that it never returned |
| [push-large-batch-oom](reading/push-large-batch-oom.md) | One large batch stopped every broker if many key-sharing readers were at the tail |
| [read-from-a-later-time](reading/read-from-a-later-time.md) | `weft read --follow --from TIME` printed messages from before a time that was still to come |
| [read-shared-never-commits](reading/read-shared-never-commits.md) | `weft read --group --shared` did not commit a backlog that it took over |
| [readers-behind-starve](reading/readers-behind-starve.md) | Of several readers that were behind, some stood still for 15 s |
| [readers-never-catch-up](reading/readers-never-catch-up.md) | Readers that had fallen behind a busy cluster stayed behind |
| [remembered-lag-after-trimmed-hole](reading/remembered-lag-after-trimmed-hole.md) | A stopped group's lag could be too high, and called exact |
| [reused-address-hangs-readers](reading/reused-address-hangs-readers.md) | When another cluster's node got a dead broker's address, readers hung from then on |
| [revoked-still-works](reading/revoked-still-works.md) | A node that was cut off honoured revoked tokens for as long as that lasted |
| [second-join-takes-slots-early](reading/second-join-takes-slots-early.md) | A second join took slots by force from a member that polled well within `sessionTimeout` |
| [seek-slots-past-end](reading/seek-slots-past-end.md) | A seek of some slots past the end of the log was not refused, and skipped later messages |
| [seek-to-last-commit-ignored](reading/seek-to-last-commit-ignored.md) | A seek back to the last commit was ignored if `position()` had just returned that number |
| [slots-come-back-stale](reading/slots-come-back-stale.md) | Slots that came back during `onRevoked` were read again from before its commit |
| [slow-link-reader-never-passes-batch](reading/slow-link-reader-never-passes-batch.md) | A reader on a thin link never got past one large batch |
| [small-reader-faults](reading/small-reader-faults.md) | Two pieces of advice in the manual did not work |
| [stale-join-undoes-delete](reading/stale-join-undoes-delete.md) | A paused node brought a deleted group back, and its next reader skipped messages |
| [standby-finished-after-rewind](reading/standby-finished-after-rewind.md) | A reader with an end could say that it had finished, though its group had been set back |
| [stored-commit-called-refused](reading/stored-commit-called-refused.md) | A member's commit, or the deletion of a name, was called refused after it had been stored |
| [subscriber-slow-to-leave-a-starved-server](reading/subscriber-slow-to-leave-a-starved-server.md) | A subscriber took over a second to leave a server that was short of a processor |
| [subscribers-large-batch-oom](reading/subscribers-large-batch-oom.md) | One large batch stopped the node that gathers its topic for many clients |
| [taken-back-topic-skipped](reading/taken-back-topic-skipped.md) | A group that once read all topics took one back with no refusal, and skipped its messages |
| [trim-seek-skips-dropped-work](reading/trim-seek-skips-dropped-work.md) | A member that dropped its work in hand at a trim never got it again |

### Backups, recoveries and rollbacks

| Bug | What happened |
| --- | --- |
| [accepting-rollback-needs-two-starts](recovery/accepting-rollback-needs-two-starts.md) | On nodes with all roles, a rollback cannot be accepted without many restarts |
| [backup-overwritten-after-rollback](recovery/backup-overwritten-after-rollback.md) | A backup of a cluster that had been rolled back destroyed the good backup |
| [failed-handover-fakes-rollback](recovery/failed-handover-fakes-rollback.md) | A leader whose hand-overs had failed reported a rollback that never happened, and the log stopped |
| [forgotten-leader-of-replaced-voters](recovery/forgotten-leader-of-replaced-voters.md) | After a rollback with clocks behind, nodes can look for a forgotten leader for good |
| [lag-counts-given-up-messages](recovery/lag-counts-given-up-messages.md) | After a recovery, a group's lag counted the messages that were given up, and was called exact |
| [late-recover-forces-cold-start](recovery/late-recover-forces-cold-start.md) | A late copy of an operator's consent could force a later cold start |
| [latest-disks-of-later-era-destroyed](recovery/latest-disks-of-later-era-destroyed.md) | After a rollback to before a recovery, the voters' latest disks were overwritten |
| [latest-disks-stop-themselves](recovery/latest-disks-stop-themselves.md) | After a rollback the voters' latest disks stopped themselves, or were overwritten |
| [malformed-during-upgrade](recovery/malformed-during-upgrade.md) | A backup failed with "malformed frame" while a node of 0.1 led the root |
| [name-skips-after-second-recovery](recovery/name-skips-after-second-recovery.md) | After a second recovery, a name resumed past messages that had been given up |
| [old-folder-serves-another-logs-messages](recovery/old-folder-serves-another-logs-messages.md) | A broker's folder from an earlier cluster with the same `cluster.id` was adopted, and its messages were served |
| [old-log-name-goes-back-to-zero](recovery/old-log-name-goes-back-to-zero.md) | After going back to an old log, a name can fall to 0 though none of its messages was trimmed |
| [old-voter-folder-erases-the-log](recovery/old-voter-folder-erases-the-log.md) | One voter's folder from an earlier cluster overwrote the root's log of the other two |
| [one-wrong-folder-stops-the-log](recovery/one-wrong-folder-stops-the-log.md) | One broker on a folder of an earlier cluster stopped the whole log |
| [plan-counts-trimmed-messages](recovery/plan-counts-trimmed-messages.md) | A recovery gave up messages that had been trimmed, and set their names back |
| [plan-lists-kept-groups](recovery/plan-lists-kept-groups.md) | A recovery's plan says that a group goes back, though it keeps its last commit |
| [recovery-forgets-owner](recovery/recovery-forgets-owner.md) | A recovery gave up groups that their running sequencer still had |
| [recovery-in-upgrade](recovery/recovery-in-upgrade.md) | A recovery of voters during an upgrade from 0.1 kept the history, and a publisher was acknowledged falsely |
| [recovery-passes-silently](recovery/recovery-passes-silently.md) | After a recovery, a name resumed past messages that had been given up |
| [recovery-plan-from-a-stale-spare](recovery/recovery-plan-from-a-stale-spare.md) | A recovery's plan came from the old log of a node that was no longer a voter |
| [refused-restore-marks-folder](recovery/refused-restore-marks-folder.md) | A restore that was refused for its id marked the folder, so its advice failed |
| [repeated-backup-keeps-damage](recovery/repeated-backup-keeps-damage.md) | A repeated backup succeeded over a damaged file, and could not be restored |
| [restore-from-two-runs-splits-the-log](recovery/restore-from-two-runs-splits-the-log.md) | Voters that were restored from two runs of one backup formed one cluster with two logs |
| [restore-never-starts-after-voters-moved](recovery/restore-never-starts-after-voters-moved.md) | A restored cluster never elected a leader if two of its voters were not seeds |
| [restore-of-02-backup-trims-log](recovery/restore-of-02-backup-trims-log.md) | Repair trimmed a restored backup of 0.2 when one broker started late |
| [restore-succeeds-for-unknown-nodes](recovery/restore-succeeds-for-unknown-nodes.md) | A restore succeeded for nodes that the backup does not have |
| [rollback-of-commits-unseen](recovery/rollback-of-commits-unseen.md) | A rollback over a time in which only groups committed was not found |
| [rollback-of-last-second-unseen](recovery/rollback-of-last-second-unseen.md) | A rollback of the voters by less than a second is not found |
| [rollback-refusal-wears-off](recovery/rollback-refusal-wears-off.md) | A broker's refusal after a rollback of the voters wore off, and positions were given out again |
| [rollback-to-before-upgrade-not-stopped](recovery/rollback-to-before-upgrade-not-stopped.md) | A rollback to disks from before the upgrade was found, and the log went on |
| [rollback-unseen-by-running-brokers](recovery/rollback-unseen-by-running-brokers.md) | A rollback of a few minutes was not found, and positions were given again |
| [rollback-unseen-when-clocks-go-back](recovery/rollback-unseen-when-clocks-go-back.md) | A rollback goes unseen if the voters' clocks go back with their disks |
| [rollback-untold-if-followers-answer-first](recovery/rollback-untold-if-followers-answer-first.md) | A voter or spare that found a rollback stopped without telling the root |
| [rolled-back-root-destroys-brokers-data](recovery/rolled-back-root-destroys-brokers-data.md) | While the log was stopped for a rollback, brokers cut and deleted acknowledged messages |
| [running-brokers-delete-for-rolled-back-root](recovery/running-brokers-delete-for-rolled-back-root.md) | Running brokers deleted the forgotten segments just before they found a rollback |
| [second-recovery-reuses-era](recovery/second-recovery-reuses-era.md) | Two recoveries took the same era, and the log that the second had given up came back |
| [seen-view-lost-in-power-cut](recovery/seen-view-lost-in-power-cut.md) | A power cut takes back a broker's note of the last view, so a rollback can go unseen |
| [spare-undoes-accepted-rollback](recovery/spare-undoes-accepted-rollback.md) | A spare that came back with its log undid an accepted rollback |
| [spares-never-start-after-latest-disks](recovery/spares-never-start-after-latest-disks.md) | A spare that had started beside the old disks stopped at every start once the latest were back |
| [swapped-folder-is-marked](recovery/swapped-folder-is-marked.md) | A broker marks another cluster's folder as its own, if that is swapped in while it runs |
| [timelines-forgotten-after-many-elections](recovery/timelines-forgotten-after-many-elections.md) | Long after a rollback, a latest disk that comes back alone is not recognised |
| [untrimmed-log-loses-all-groups](recovery/untrimmed-log-loses-all-groups.md) | A recovery gives up every group and name if only checkpoints are lost, though the log was never trimmed |
| [voter-plan-hides-loss-of-groups](recovery/voter-plan-hides-loss-of-groups.md) | The plan of a recovery of voters says "all up to there is kept", and every group and name is lost |

### Retention, trims and counts

| Bug | What happened |
| --- | --- |
| [dropped-role-lowers-retention-for-good](retention/dropped-role-lowers-retention-for-good.md) | A dropped role lowered retention, and deleted the log |
| [empty-log-fills-disks-for-good](retention/empty-log-fills-disks-for-good.md) | Commits on a log with no message filled the disks for good |
| [lag-leaves-out-topic-without-partitions](retention/lag-leaves-out-topic-without-partitions.md) | A Kafka group's lag leaves out a topic that has no number of partitions |
| [large-batches-stall-retention](retention/large-batches-stall-retention.md) | Retention all but stopped if one batch took the leader a second to read |
| [large-messages-stop-all-publishers-in-retention](retention/large-messages-stop-all-publishers-in-retention.md) | With large messages in the log, retention that was behind stopped every publisher |
| [large-table-stops-summaries](retention/large-table-stops-summaries.md) | With a large table of Kafka's topics, new topics got no summaries, and their consumers passed trims untold |
| [late-partitions-reset-summaries](retention/late-partitions-reset-summaries.md) | A late `SetPartitions` gave a Kafka topic that had been created again the summaries of its old partitions |
| [lower-value-never-adopted](retention/lower-value-never-adopted.md) | A lower value that comes with replaced nodes is not taken |
| [months-are-minutes](retention/months-are-minutes.md) | `retention.time=6M` was six minutes |
| [one-brokers-file-sets-retention](retention/one-brokers-file-sets-retention.md) | In a new cluster, the file of the first broker to start decided for all |
| [one-brokers-limit-overshot](retention/one-brokers-limit-overshot.md) | One broker's own `retention.bytes` was passed five times over, and then the whole log was trimmed |
| [refused-trim-lands-later](retention/refused-trim-lands-later.md) | A trim that was refused took effect later, and deleted messages that were published after the refusal |
| [removal-advice-erases-brokers-limits](retention/removal-advice-erases-brokers-limits.md) | The command that a refused removal named erased the brokers' own limits |
| [removal-lowers-common-retention-bytes](retention/removal-lowers-common-retention-bytes.md) | Removing the largest broker lowered the limit for its replacements |
| [removed-node-lowers-retention](retention/removed-node-lowers-retention.md) | Removing the node with the largest retention deleted messages early |
| [retention-clock-runs-while-off](retention/retention-clock-runs-while-off.md) | Messages aged while `retention.time` was off |
| [retention-outrun-by-partitioned-load](retention/retention-outrun-by-partitioned-load.md) | With a Kafka listener, a heavy load could outrun retention |
| [retention-stops-under-load](retention/retention-stops-under-load.md) | Under a steady load, retention stopped once the cluster had a Kafka topic |
| [root-log-takes-trimmed-room](retention/root-log-takes-trimmed-room.md) | The root's log took the room that a trim had freed |
| [short-outage-trims-log](retention/short-outage-trims-log.md) | With `retention.bytes`, a short outage trimmed a quarter of the log |
| [slow-trim-fails-then-lands](retention/slow-trim-fails-then-lands.md) | An admin's trim failed on a healthy cluster, and deleted the messages later |
| [topic-totals-miss-holes](retention/topic-totals-miss-holes.md) | After a broker is killed, a topic's total can be too low |
| [trim-frees-nothing-after-start-on-full-disk](retention/trim-frees-nothing-after-start-on-full-disk.md) | A broker that started on a full disk could free nothing |
| [trim-of-stopped-log-refused](retention/trim-of-stopped-log-refused.md) | A trim of a log whose brokers were all down was refused |
| [trim-outwaits-full-disks-and-admins](retention/trim-outwaits-full-disks-and-admins.md) | A trim kept full disks waiting for two minutes, and a slow one failed as "accepted" |
| [young-messages-lost-in-outage](retention/young-messages-lost-in-outage.md) | In an outage, messages were given up as little as 0.1 s into their 30 s |
| [restarts-outrun-slow-trims](retention/restarts-outrun-slow-trims.md) | Retention stands still while reads are slow and sequencers keep restarting |

### Rights, keys and hostile requests

| Bug | What happened |
| --- | --- |
| [admin-commands-without-the-right](rights/admin-commands-without-the-right.md) | Three `weft admin` commands ran without the admin right |
| [huge-filter](rights/huge-filter.md) | A filter of millions of topics was decoded before it was counted |
| [idle-kafka-sockets-lock-users-out](rights/idle-kafka-sockets-lock-users-out.md) | Silent sockets on the Kafka port locked every user out |
| [lag-counts-unreadable-topic](rights/lag-counts-unreadable-topic.md) | A user could count any topic by the lag of its own group |
| [many-time-seeks-hang-index](rights/many-time-seeks-hang-index.md) | Many seeks by time from one client hung the index of every node |
| [member-widened-to-all-not-ended](rights/member-widened-to-all-not-ended.md) | A member whose rights were widened to all topics went on, and its group later skipped a topic |
| [metrics-show-hidden-lag](rights/metrics-show-hidden-lag.md) | The metrics gave the lag of topics that the user may not see |
| [odd-list-request-stops-node](rights/odd-list-request-stops-node.md) | A list of the groups of a bucket that does not exist stopped a node, or its lists |
| [offset-names-forge-rows](rights/offset-names-forge-rows.md) | A user's offset names forged rows in an admin's terminal |
| [older-member-skips-under-old-rights](rights/older-member-skips-under-old-rights.md) | A member of an earlier release can skip a topic just after a change of its rights |
| [one-wide-group-hides-every-lag](rights/one-wide-group-hides-every-lag.md) | One user's wide group took away every group's lag |
| [own-ca-certificates-do-not-chain](rights/own-ca-certificates-do-not-chain.md) | `weft certificate` made unusable certificates for some CAs that Weft had not made |
| [page-requests-exhaust-heap](rights/page-requests-exhaust-heap.md) | Unread answers of the web page ran a node out of memory |
| [read-all-fetches-groups-and-names](rights/read-all-fetches-groups-and-names.md) | `--read '*'` gave other users' groups, names and notes |
| [record-with-many-headers-stops-nodes](rights/record-with-many-headers-stops-nodes.md) | One Kafka record with millions of headers stopped node after node |
| [restore-with-swapped-keys-revokes-one](rights/restore-with-swapped-keys-revokes-one.md) | A restore with the nodes on each other's hosts revokes a key that is still needed |
| [revoked-certificate-stops-kafka-node](rights/revoked-certificate-stops-kafka-node.md) | A revoked certificate could stop a node through its Kafka port |
| [standby-with-changed-rights-skips-topic](rights/standby-with-changed-rights-skips-topic.md) | A member that stayed joined while its user's rights changed made its group skip a topic |
| [subscribe-and-cancel-exhausts-heap](rights/subscribe-and-cancel-exhausts-heap.md) | Opening and cancelling standing pulls ran a node out of memory |
| [token-file-with-byte-order-mark](rights/token-file-with-byte-order-mark.md) | A good token that was saved with a byte order mark was called unknown |
| [widened-user-new-group-skips](rights/widened-user-new-group-skips.md) | A member that opened just after its rights were widened skipped a topic |

### Status and commands

| Bug | What happened |
| --- | --- |
| [cluster-up-before-voters-vote](status/cluster-up-before-voters-vote.md) | `weft cluster up` returned before the cluster could survive a failure |
| [drain-counts-dead-disk](status/drain-counts-dead-disk.md) | A drain counted a broker whose disk had failed, and stopped all publishing |
| [drain-counts-full-disk](status/drain-counts-full-disk.md) | A drain counted a broker whose disk was full |
| [drain-leaves-one-machine-status-survives](status/drain-leaves-one-machine-status-survives.md) | A drain moved every copy onto one machine, and status still said that the cluster survives f failures |
| [drain-of-stopped-node](status/drain-of-stopped-node.md) | A drain of a stopped node skipped the check for enough brokers |
| [drain-warning-ignores-full-broker](status/drain-warning-ignores-full-broker.md) | A drain that took `survives` to 0 said nothing if another broker was full |
| [leader-dies-during-drain](status/leader-dies-during-drain.md) | One kill during the drain of a healthy voter stopped the cluster until that node was back |
| [leaderless-status-looks-whole](status/leaderless-status-looks-whole.md) | Without a leader, status showed no absent voters and no segments short of copies |
| [mac-address-warning](status/mac-address-warning.md) | Every command warned on a host that has only loopback |
| [old-or-very-far-admin-starved](status/old-or-very-far-admin-starved.md) | An admin of an older release, or over a second away, lost every race against constant changes |
| [only-voter-never-drains](status/only-voter-never-drains.md) | With f = 0, the drain of the only voter waited for ever |
| [page-shows-unknown-as-healthy](status/page-shows-unknown-as-healthy.md) | The page said "healthy" with a failed or full disk, and when it could not ask |
| [ready-while-needed-disk-hangs](status/ready-while-needed-disk-hangs.md) | Status and `/ready` said ready while a needed broker's disk hung |
| [ready-while-one-machine-is-full](status/ready-while-one-machine-is-full.md) | Status said ready while one of f+1 machines was full |
| [ready-without-machines](status/ready-without-machines.md) | Status said ready while the brokers that were up shared a machine |
| [small-command-faults](status/small-command-faults.md) | Output to a full disk exited with 0, a standby never ended, and a wrong cluster.id stopped no node |
| [small-tool-faults](status/small-tool-faults.md) | Five small faults of the operator's commands |
| [spare-outlives-cancelled-drain](status/spare-outlives-cancelled-drain.md) | A spare took a voter's seat after the drain was cancelled |
| [stale-admin-command-deletes](status/stale-admin-command-deletes.md) | An admin's command that had succeeded took effect again later, undid a newer one, and deleted the log |
| [status-hides-cause-behind-dead-server](status/status-hides-cause-behind-dead-server.md) | A command showed only that its first server was down, and not why the others refused |
| [survives-all-clear-with-full-broker](status/survives-all-clear-with-full-broker.md) | During an upgrade, `survives` was 1 though a broker was full |
| [survives-ignores-brokers](status/survives-ignores-brokers.md) | Status said that the cluster survives f failures when one stopped it, or took every copy |
| [waiting-brokers-shown-as-failed](status/waiting-brokers-shown-as-failed.md) | Status says "DISK FAILED" of brokers that wait in a rollback |

### Disks, copies and repair

| Bug | What happened |
| --- | --- |
| [audit-repair-starves](storage/audit-repair-starves.md) | On a starved machine repair crawled, so f was not restored |
| [bad-block-in-root-log-keeps-node-down](storage/bad-block-in-root-log-keeps-node-down.md) | One unreadable block in a voter's root log keeps the node down, and after a full stop the whole cluster |
| [bad-block-keeps-node-down](storage/bad-block-keeps-node-down.md) | One unreadable block kept a node from starting |
| [dead-connection-stops-repair](storage/dead-connection-stops-repair.md) | A connection that had gone silent stopped repair |
| [dead-disk-counts-as-copy](storage/dead-disk-counts-as-copy.md) | A broker whose disk had died still counted as a holder |
| [deleted-files-bar-next-start](storage/deleted-files-bar-next-start.md) | A broker whose files were deleted while it ran refused its own folder at the next start |
| [deleted-journal](storage/deleted-journal.md) | A deleted journal file was never made again |
| [dropped-role-never-repaired](storage/dropped-role-never-repaired.md) | A node that came back without its role was never made up for |
| [hung-disk-leaks-descriptors](storage/hung-disk-leaks-descriptors.md) | While a broker's disk hung, readiness probes used up its files, and the whole node stopped |
| [last-block-rewritten](storage/last-block-rewritten.md) | If more than f disks garble a torn block in one power cut, acknowledged messages in it are lost |
| [leader-with-hung-disk-runs-out-of-memory](storage/leader-with-hung-disk-runs-out-of-memory.md) | A leader whose root disk hung kept the lead and ran out of memory |
| [left-over-tail-file-replayed](storage/left-over-tail-file-replayed.md) | A tail file that a start leaves behind could put damage back |
| [mended-root-log-gives-up-its-spare](storage/mended-root-log-gives-up-its-spare.md) | A voter on a full disk gives up its spare after its log was mended, and then cannot start |
| [old-segments-share-a-machine](storage/old-segments-share-a-machine.md) | Copies stayed on one machine after others had joined |
| [repair-puts-copies-on-one-machine](storage/repair-puts-copies-on-one-machine.md) | Repair left two copies on one machine, and deleted the good one |
| [replays-overshoot-their-budget](storage/replays-overshoot-their-budget.md) | Ten replays together raised publishers' tail by more than half |
| [root-log-fill-keeps-small-disk-full](storage/root-log-fill-keeps-small-disk-full.md) | The root's padded log takes the broker's room, and a small disk stays full |
| [scrub-skips-unopened-copy](storage/scrub-skips-unopened-copy.md) | The scrub passed over a copy that it could not open |
| [scrub-starts-from-lowest](storage/scrub-starts-from-lowest.md) | A broker that restarted often never scrubbed its later copies |
| [short-outage-leaves-cluster-full](storage/short-outage-leaves-cluster-full.md) | After a short outage, all publishes were refused as full |
| [slow-link-repair-never-ends](storage/slow-link-repair-never-ends.md) | Repair of a large batch over a slow link began again for ever |
| [stale-tail-file-replayed](storage/stale-tail-file-replayed.md) | After a power cut, a tail file can put old damage back into a mended copy |
| [trickle-fills-catalog](storage/trickle-fills-catalog.md) | A trickle of messages took one segment each |
| [unarchived-epochs-unreadable-on-full-disks](storage/unarchived-epochs-unreadable-on-full-disks.md) | Messages from just before the disks filled could be neither read nor trimmed |
| [unopenable-root-log-counts-as-intact](storage/unopenable-root-log-counts-as-intact.md) | A voter whose folder was deleted counts as healthy |
| [unreadable-tail-file-reused](storage/unreadable-tail-file-reused.md) | A tail file that was deleted, or has a bad block, is used until the node restarts |
| [voter-with-hung-disk-counts](storage/voter-with-hung-disk-counts.md) | A voter whose disk hung counted as present for ever |

### Tests and the audit

| Bug | What happened |
| --- | --- |
| [audit-excuses-untold-trims](testing/audit-excuses-untold-trims.md) | The audit excuses most untold trims, and a test lost its assertion for deleted topics |
| [fixes-without-tests](testing/fixes-without-tests.md) | Three fixes had no test |
| [simulated-listener-closes-at-recovery](testing/simulated-listener-closes-at-recovery.md) | The simulated listener for producers stopped for good at a recovery |
| [writers-move-after-a-loss](testing/writers-move-after-a-loss.md) | Writers left more replicas after a loss than their test allows |

### Upgrades

| Bug | What happened |
| --- | --- |
| [failed-disk-unlisted-in-upgrade](upgrades/failed-disk-unlisted-in-upgrade.md) | During an upgrade, status said that no disk had failed |
| [first-question-taken-for-old-release](upgrades/first-question-taken-for-old-release.md) | A healthy cluster was taken for an old release, so a Kafka consumer passed trimmed records untold |
| [old-image-lowers-retention-after-upgrade](upgrades/old-image-lowers-retention-after-upgrade.md) | Nodes from an old image lowered retention after an upgrade |
| [old-nodes-status-without-leader-looks-sound](upgrades/old-nodes-status-without-leader-looks-sound.md) | A status without a leader looks sound when a node of release 0.2 answers |
| [removal-in-upgrade-lowers-retention](upgrades/removal-in-upgrade-lowers-retention.md) | Removing a dead node to end an upgrade lowered retention, and deleted the log |
| [removal-in-upgrade-still-lowers-retention](upgrades/removal-in-upgrade-still-lowers-retention.md) | During an upgrade, a removal under an old leader or a dropped role still lowered retention |
| [short-restart-in-upgrade-trims](upgrades/short-restart-in-upgrade-trims.md) | A restart of 20 s in a rolling upgrade trimmed the log |
| [totals-around-an-upgrade](upgrades/totals-around-an-upgrade.md) | Around an upgrade from 0.1, totals left topics out or failed with "malformed HELLO" |
| [trim-of-02-forgotten](upgrades/trim-of-02-forgotten.md) | What release 0.2 had trimmed was still forgotten after the upgrade |
| [upgrade-leaves-no-retention](upgrades/upgrade-leaves-no-retention.md) | If a member was down when an upgrade from 0.1 ended, the cluster had no settings, and nothing was trimmed by time |
| [upgrade-never-repairs](upgrades/upgrade-never-repairs.md) | A broker that was lost during an upgrade was never repaired, so the upgrade could not end |
