# Does release 0.6 keep its promises?

## The reproductions of earlier bugs

All 297 scripts ran on real processes. None found an acknowledged message lost, reordered or misread, and they led to [one small fix](bugs/put-off-condition-ends-unknown.md).

| Scripts | Commit | Behave |
| --- | --- | --- |
| The 16 of 0.5's bugs | 62256c86 | 11 of 15 at first. The other four and that of Kubernetes behaved in a second run |
| The same | 35bcb4da | All 16 |
| The 161 of 0.4's bugs | 62256c86 | 150 |
| The 120 of earlier bugs | 62256c86 | 110 |

The machine had 32 cores and a load of about 135. To save time, the last two rows ran with only the JVM's first compiler and an archive of classes. All other runs had the shipped options. "Alone" means one script on four cores.

### Those that did not behave in every run

| Script | What happened | Afterwards |
| --- | --- | --- |
| `report-blocked-log-output-hangs-shard`, `report-drained-listener-keeps-its-producers`, `report-expired-node-keeps-kafka-partitions`, `scale-lost-zone-loses-acknowledged` | Not staged, with eight scripts on four cores: nodes did not start or join in time, or status gave no answer | Each behaved twice with more cores |
| `http-too-old-condition-ends-unknown` | 178 and 369 of 5,000 calls ended as unknown on shared cores. With three copies of the script on four cores, 33 to 206 did on release 0.5, and 83 to 209 at 35bcb4da | It behaves alone, before and after the fix. **It still fails when starved,** since brokers replace connections to silent shards, and cannot know what those have ordered |
| `stress-many-keys-make-compaction-quadratic` | After 90 s the files still had 23 times the live size, with 201 MB written | Alone it was done after 16 s and 209 MB, so it had been slow and not quadratic |
| `stress-compressed-batch-crashes-http-node` | Not staged: no node ended, but the script counted no reader as done | It behaves alone, with 599,974 of 600,000 lines counted. An idle stream now sends a space, and the script does not count a line that begins with one |
| `overload-short-stall-leaves-cluster-congested` | Not staged: the cluster fell short of the rate before the stall. It never caught up, and 1,856 messages were reported lost | Alone it had caught up 8 s after the stall, and lost none |
| `store-damaged-old-copy-hides-repaired-one` | Not staged: the disk that it damages had no closed copy | A second run staged its case and behaved, as did release 0.5 |

### Those that do not apply, or show open bugs

Release 0.5 gave the same verdicts in the first three rows.

| Scripts | Why | Tests of the same promise |
| --- | --- | --- |
| `groups-key-or-until-reader-told-falsely`, `groups-share-told-of-message-hidden-before`, `kafka-short-lived-producers-use-up-names` | They show [known issues](../docs/known-issues.md) | |
| `bucket-recovery-never-deletes-old-objects` | An operator must first release those objects | `SharedBucketTest.objectsFromBeforeARecoveryGoOnceAnOperatorHasReleasedThem`, which asks less |
| Nine of the earlier bugs | They already did not apply to 0.4. Eight are not staged. `kafka-trim-untold-many-partitions` reports its bug, since it takes an offset for a position | [All are still there](tests-asking-less.md#reproductions-that-no-longer-stage) |
| `upgrade-forced-trim-kills-old-voters` | It needs nodes of 0.3, [which are refused](refusing-0.3-and-0.4.md). A copy that begins with 0.5 behaves | `UpgradeStepsTest.aLaterFormatsCommandIsRefusedUnderAnAdminsTicketToo` |
| `upgrade-failed-trim-deletes-later` | Likewise. In a copy that begins with 0.5, the trim succeeds | `TrimOutcomeTest`, for trims that are refused |
| `upgrade-retention-goes-on-under-old-leader` | Likewise. A copy that begins with 0.5 reports expired records as trimmed, and the consumer is told. Only an upgrade from 0.3 promised to hold trims back | `OldPeersTest`: no leader of 0.3 runs beside this release |

One bug of 0.5 has a simulated probe and no script. Its three cases now fail before their trigger, since the group [never gets the replaced value](bugs/review-floor-past-value-drops-tombstone.md). That page names its test.

### Seen on the way

Conditions that are too old are refused slowly, eight reads by key at a time. In the simulator, with each message between voters delayed by 100 ms, 59 of 500 had ended after 50 s. That was not traced, nor compared with 0.5.

## New seeds

162 seeds of the product simulation ran, of the 200 that were planned, since the machine had a load of 100 to 150. None lost a message. One found a false refusal, which is fixed. Three failed by faults of the simulation, of which [two are mended](replaced-tests-0.6.md#the-last-changes).

| Simulation, from seed 60000 on | Commit | Seeds | Failed |
| --- | --- | --- | --- |
| The product | f88c66fa | 88 | 2 |
| The product with failback, from 60086 on | 56b9cbe3, with the faults of 60039 and 60072 mended | 76 | 2 |
| Random faults | The same | 44 | 0 |
| `--pair` | The same | 43 | 0 |
| `--transactions` | The same | 43 | 0 |
| `--kafka-transactions` | The same | 43 | 0 |

| Seed | What happened | Afterwards |
| --- | --- | --- |
| 60039 | After a recovery, a Kafka producer's opening timed out for eight minutes. The simulated listeners kept to the ended history, which real ones do not | The seed passes, but takes another course, with no recovery. So `TransactionalProducersTest.aListenerThatHasRunThroughARecoveryFencesOldProducersAndOpensNewOnes` stages the case. It timed out in the same way before the change |
| 60072 | A topic was deleted as empty, and the check missed its only message. That was a tombstone of 23 s, which had to stay for 3 s and which the log had trimmed | The seed passes, on the same course |
| 60124 | [A failback that had been made was reported as refused](bugs/failback-done-but-refused.md) | Fixed, and the seed passes |
| 60154 | The primary raised a floor for `retention.time` 23 ms before its power was cut. The promoted standby had the floor before, and a reader got an expired message | **The seed still fails.** A standby lags by design, and the manual now says this of deletions. The simulation waits until it has every message, but still takes the primary's later removals as certain |

A reading of the last changes to the root leader's work and to Kafka's late requests found [one fault in the order of repairs](bugs/last-copies-wait-for-repair-round.md), which is fixed.

## Failing back

A tester who did not write it held [its promises](../docs/standby.md#fail-back) against real processes at b4963053, on a machine with a load of about 135.

| Run | Checked |
| --- | --- |
| Five failbacks between clusters of four and three nodes, under HTTP and Kafka's transactions. The standby was promoted beside a live primary. A broker was down or paused, both leaders or all nodes were killed during the first copy, or a disk was emptied after it | The tail is exactly what the new primary lacks. Each of 11,469 acknowledgements and 1,380 transactions is in the log or a tail, once. Every node of the old primary reads the same log |
| One node at each site, with compacted, kept, expired and deleted topics, trims, commits, names, idempotency keys, conditions and seven shards | Nothing that the old primary did alone outlives the failback and a switch |
| Kafka's clients that ran through it all | Producers are fenced, no transaction commits in part, and a consumer is told of the truncation |
| TLS, through `weft cluster up` | No revoked user comes back, nor the first admin, nor a user that only the old primary had |
| A disk that the tail had filled, and backups from before and after | It copies 80 of 160 MB. The old backup's folder is refused, and a new backup restores |

| Failure | Now |
| --- | --- |
| [Failing back dropped the last copy of 40 messages, or the only good log](bugs/failback-drops-the-last-copy.md) | Fixed |
| [A new client with both clusters' addresses failed](bugs/client-of-both-keeps-to-old-primary.md) | Fixed |
| [A read before the first cut got 400](bugs/standby-small-faults.md) | Fixed |
| Kafka's reads of kept topics stalled for 5 to 7 s at the promotion's hole, and one read timed out after 60 s | Not traced here. A record of a promotion alone showed such stalls too |
| kcat once got no metadata within its 5 s | Not traced. That run's next three rounds did not show it, and later runs allowed 20 s |
| HTTP got a binary frame in a node's first moments | Not particular to failing back |
| The two sites once gave different messages of a compacted topic | The check's fault: compaction ran between its two reads |

The scripts of the first two behave after the fixes, and the third was checked in the simulator. Two runs met their own time limits and were run again: the one with the read that timed out, and one more failback of the first row, in which all nodes were killed.
The tail lacks what the old primary had itself trimmed, compacted or deleted. The command prints both counts, and does not explain the difference.

Not covered: power cuts, f = 2, long round trips, logs over 400 MB, running Java and Python clients, quotas, systemd and Kubernetes, and a recovery after a failback. A new primary with an object store was not staged, since its nodes refuse one while they have `follow`.

## A record of clients under faults

No record showed an acknowledged message lost, moved or repeated, a reader that skipped, or a part of a transaction, beyond what a promotion or a restore gave up. The records found two bugs, and both are fixed.

The load and the checker were written from the manual, apart from the product's code. Each node and each host of clients had a network of its own. The nodes had only the JVM's first compiler, and shared four busy cores with the clients.

- **Senders:** Java's publishers and transactions, HTTP with a name, with a key and with neither, and idempotent and transactional producers of Kafka's Java client and librdkafka.
- **Readers:** plain ones with ten filters, exclusive, shared and counting groups with Java and HTTP members together, and Kafka's consumers and groups. Two pools of workers, one in Java and one through Kafka, had to have an exact output.
- **Rules:** positions, send order, real-time order, outcomes, atomic batches, names' counts, Kafka's offsets, every reader's messages, and no commit past unfinished work. The checker reported all eight faults that were planted in a clean record.

In every run, nodes and clients had zones, and an operator evicted members and aborted transactions every few seconds.

| Run | Commit | Positions | Verdict |
| --- | --- | --- | --- |
| Three nodes and two relays: a kill of all, cuts, a reshard with a kill | 7ad4afa9 | 115,124 | Held |
| Kept topics and trims, with kills, cuts and a paused client | caa90297 | 87,572 | Held |
| Six nodes: zones cut off, and one wiped whole with f = 1 | caa90297 | 53,432 | Held |
| A standby: two switches, one with a kill | caa90297 | 78,266 | Failures 1 and 4 |
| A promotion under load, then a wipe and a kill of all | caa90297 | 54,716 | Held |
| A promotion, trims on both sides, failing back, a switch, a wipe and a kill of all | caa90297 | 112,770 | Failures 1, 2 and 3. The tail had all 42,825 messages |
| 60 more clients with two readers each, twice | 57b2f3ca | 86,820 | Failure 5, and then held through a lost zone and a wipe |
| A rolling upgrade from 0.5, then kills and wipes | 57b2f3ca | 63,116 | Failure 4 |
| f = 2: two nodes cut off or wiped, f lowered with a kill, and raised | 57b2f3ca | 48,201 | Held |
| A backup under load, a restore, a wipe and a kill of all | 57b2f3ca | 44,952 | Held, with failure 6 |
| The first layout again: a lost zone, a wipe, a kill of all, cuts of nodes and a client | b940f14e | 62,935 | Held |
| A trim, a promotion beside a running primary, a wipe and a kill of all | 7e7140da | 35,709 | Held, with failure 9 |

The 13 runs had 843,613 positions, and 20 million deliveries to plain readers, 1.4 million to members and a million to Kafka's consumers. The pools wrote 337,615 messages. One more was stopped early, since its build lacked the second fix.

Two single nodes also promoted each other and failed back three times, at caa90297. Sessions, Kafka's transactions and readers that stayed connected all ended with an error, and no part of a dropped tail came back.

The load and the checker of release 0.4 ran three times at 7ad4afa9, with 235,482 positions and 21 faults. They add conditions, compaction, floors and old disks.

### Every failure of the records

| | What failed | Verdict |
| --- | --- | --- |
| 1 | After a switch, a Kafka commit at the old primary was told that its offsets were too large | [Fixed](bugs/kafka-commit-after-switch-fatal.md). Its script behaves at b940f14e |
| 2 | Kafka's consumers stood for up to 60 s at a promotion's trimmed hole. With a window of 2^43 they did not pass it in 45 s | [Fixed](bugs/kafka-consumer-stalls-at-archived-hole.md). That script's read takes 1.2 s at 7e7140da. The run was not repeated |
| 3 | Java's transactional producer stayed in `flush()` at the old primary for over 280 s | Its client expires nothing while it retries a coordinator. [The manual](../docs/standby.md) now says so |
| 4 | The checker called 311 refusals by a standby, and 658 during the upgrade, unexplained | The manual names both. The checker now allows the first |
| 5 | The driver got no status that said "ready" for 90 s, so that run had no faults. Acknowledgements never paused for a second | Probably its limit of 20 s on a starved command, which took 13 to 17 s in the second run |
| 6 | librdkafka once got the fatal `INVALID_TXN_STATE` for an abort. The transaction had begun as all nodes were killed | Not traced, nor compared with Kafka. Nothing of it was stored |
| 7 | 0.4's checker reported messages missing from compacted topics in all three runs | Each key had a later message in another partition, which 0.6 [now counts](../docs/retention.md#compaction). With that rule, the same records show none |
| 8 | A reader of one key was told of a trim falsely, three times | [Open](bugs/groups-key-or-until-reader-told-falsely.md) |
| 9 | A publish over HTTP to a superseded primary got no answer in 5 s, while its old clients were retrying | Not traced. It should be refused |

Delivery counts were lower than the recorded deliveries only in runs with a promotion or a restore, which lose the latest counts. Java's acknowledgements paused for up to 16 s while most voters were starting.

Not covered: TLS, rights, quotas, object stores, power cuts, full or damaged disks, recoveries, long round trips, Node.js, kafkajs and clients of 0.5. Rates were a few hundred messages a second, and copies were not counted. The nodes started so slowly that a run had at most nine faults.

## Two hours of faults

`weft-testing/soak --minutes 120 --seed 6` ran at 62256c86, with six nodes on four cores. Its 1,049 faults were kills, pauses, wiped disks, old copies and cut links.
All 36,015,000 messages were acknowledged and read, with no violation. The slowest took 22 s. Builds shared those cores at times.

**Memory was not shown to be flat.** Node 1's live heap stayed between 36 and 47 MiB from the tenth minute to the ninetieth, and then rose to 63. Near the end it held 95,000 epochs.
Those have a limit, which was not reached, so this run cannot tell a cache that fills from a leak. Its resident memory stayed near 640 MiB.

## The whole suite

All steps of `.ci/run` passed on 2c769f7bc, in a fresh clone on JDK 17, in 31 minutes. They include `mvn verify`, stored data of formats 1 to 5, a rolling upgrade from c8f3c50e, and the package outside the checkout. `bin/weft demo` passed there too. Later commits change only documents.

Two earlier runs, on a busy machine, had five failures. `StarvedVotersTest` and `FewFramesTest` led to fixes, and `MissingCodecTest` [was wrong](replaced-tests-0.6.md).
`PushbackTest` and `SlowNodeTest` pass again since [a limit on probes](main-job-in-0.7.md) was taken out, with its own test. Neither was traced, so that may only have shifted their runs.
`StartWithoutCommandTest` is unchanged, and [can still fail on starved processors](bugs/reader-reconnects-without-pause.md).

**The whole audit did not pass.** `audit/run --parallel 4` ran once at 2c769f7bc, with seed 816340, and was ended after 13 minutes. A build and the demo shared the machine.
`f2-heavy` and `f1-tls-heavy` failed: after all nodes were killed and some wiped, the cluster was not healthy within 90 s, and no final read reached the log's end. They reported no other violation, but without that read they cannot show that nothing was lost.
The other five scenarios gave no verdict. The cause was not traced, and the run was not repeated.
