# Faults in the project's own records

A review of release 0.4 drew 82 numbered faults from the README, the journal, the tests and the manual. This is where each stands.

| Rows | Fault | Verdict | Test or reason |
| --- | --- | --- | --- |
| 1, 66 | A sized topic keeps too little | Fixed | [The bug](bugs/storage/sized-topic-hidden-early.md). Its seed of the audit passed once since |
| 2, 50 | Keys after a restore | Open | [The bug](bugs/rights/absent-node-keeps-replaced-keys-good.md) has the options |
| 3, 51 | A share of the keys is told falsely | Open in part | [The bug](bugs/groups-share-told-of-message-hidden-before.md) |
| 4, 52 | Old conditions wait after a takeover | Open. Calls that timed out had true outcomes | [The bug](bugs/publishing/old-conditions-stall-after-takeover.md) |
| 5, 53, 76 | A starved cluster stalls | Open. The README has the true length | [The bug](bugs/cluster/leaders-churn-when-starved.md) |
| 6 | Retention stands still through restarts | Fixed | [The bug](bugs/retention/restarts-outrun-slow-trims.md) |
| 7, 36, 54 | A held Kafka request lands late | Fixed for librdkafka's retries. One that was given up for good [cannot be told from a neighbour's](bugs/kafka/held-request-lands-after-later-record.md) | [The bug](bugs/kafka-held-up-request-lands-late.md) |
| 8, 35, 38, 55 | kafkajs's retries, and resends under a new epoch | No fix, by reasoning only | [Kafka's leads](leads/kafka.md) |
| 9, 56 | Short-lived producers use up names | Open | [The bug](bugs/kafka-short-lived-producers-use-up-names.md) |
| 10 | Nodes seek a forgotten leader | Fixed | [The bug](bugs/recovery/forgotten-leader-of-replaced-voters.md) |
| 11 | A consumer loses records in an upgrade | Fixed. Its stall is not traced | [The bug](bugs/upgrade-retention-goes-on-under-old-leader.md) |
| 12 | A violation among overloaded groups that share keys | Not reproduced, and not explained | Twelve groups of 2 to 16 members read 1.9 M messages at the highest rate, on four busy cores, while each of three nodes was killed. 5.6 M deliveries had no violation |
| 13 | A consumer once got neither record after a restart | Not settled | That check has passed since, but was not run in a loop |
| 14 to 16 | Clients fall behind, and messages time out | Traced in part. No collapse was reproduced | `bench/overload --scenarios uneven` keeps a backlog of 27 s against a timeout of 30 s, so losing a tenth of the rate times messages out. On cores shared with other work two runs carried 74 and 85% of the peak, and did. On free cores two carried over 90%, and did not. `bench/starved` drained in 8 s. No outcome was wrong or unknown. The runs on 48 machines were not repeated |
| 17, 30 | Unanswered retries of trimmed batches, and kafkajs through an upgrade | Not reproduced in one run each on real clients | [Kafka's leads](leads/kafka.md) |
| 18, 40 | A slow scrub, and repair on nearly full disks | True, and kept | [Disks' leads](leads/disks.md) |
| 19 | A trim after a cold start took 50 s | Not reproduced | Four trims under load, each just after all three nodes had been killed, took 0.8 to 4.7 s. They had no TLS |
| 20 | Data of 0.1 on full disks elects no leader | Fixed | [Upgrades' leads](leads/upgrades.md) |
| 21 | A flood reports stored records as failed | Open. A fix was undone | [The bug](bugs/rights-kafka-flood-fails-stored-records.md) |
| 22 | Slow Kafka consumers of very large records fill the memory for responses | Fixed. Large uploads still wait behind slow ones | [The bug](bugs/slow-readers-of-large-messages-hold-up-others.md) |
| 23 | Replays and a Kafka consumer stall | Not reproduced, and not traced | Four replays of those 750 MB, with one kill, stood still for at most 0.8 s. `kcat` read them in 10 s. Wiped disks and cut links were not tried |
| 24 | Running nodes were declared dead, and leaders and shards moved, untraced | Those runs cannot be traced. A verdict now logs its witnesses, a move its reason, and a node its own pauses | In the simulator, [queues longer than the timeout](bugs/order-even-overload-moves-roles.md) bring such verdicts. In one run of five processes on two cores, with up to 80 busy loops, the lead changed about ten times, mostly beside logged pauses of 0.1 to 0.7 s, and publishing stalled for 29.5 s. Neither is fixed |
| 25 | Regrouped descriptors made a node short of memory for frames | Traced: the patch only shifted the timing, and the cause is open | [The bug](bugs/small-reads-get-reader-cut-off.md) |
| 26 | A failed trim deletes later | Fixed | [The bug](bugs/upgrade-failed-trim-deletes-later.md) |
| 27, 68 | A backup's objects are deleted | Fixed | `BackupHoldsTest` |
| 28 | A loss hides older records from Kafka | Fixed for recoveries. After a forced trim a new consumer must seek to them | [Recoveries' leads](leads/recoveries.md) |
| 29 | A forced trim tells of false losses | Open in part | [The bug](bugs/forced-trim-past-every-sample-resets-commits.md), and [readers' leads](leads/readers.md) |
| 31 | Hidden messages reach readers of the whole log | No fix | That log is promised to be the same gap-free prefix for every reader, so it cannot leave them out. [The manual](../docs/retention.md#hidden-messages) says that only a trim erases |
| 32 | Metrics name other users | Fixed | [The bug](bugs/rights-metrics-name-other-users.md) |
| 33 | Revocations that a node, a client or a backup does not know | True, and kept | `RevokedKeys` stores every revocation that a node has heard. One that is cut off or empty cannot ask first, since a root forms only over these connections. A client's only source would be the node in doubt, and a backup is older than the revocation |
| 34 | One user takes a shared limit | Fixed | [The bug](bugs/rights-one-user-takes-all-groups.md) |
| 37 | A late reset of an empty group | Fixed for clients that name their library | [The bug](bugs/kafka-late-reset-by-librdkafka-undoes-commits.md) |
| 39 | A stuck indexer needs `admin move`, and a stuck archive stops trims | The first is fixed. The second is kept, since a trim would lose what has not been archived | [The bug](bugs/order-stuck-indexer-keeps-its-buckets.md) |
| 41 | A dead writer's half line is published | No fix | A pipe gives the same end whether its writer died or left out the last newline, and the manual promises that such a line is published |
| 42 | A trimmed Kafka batch's retry can time out | Not settled | [Kafka's leads](leads/kafka.md) |
| 43 | A condition's answer depends on a cache | See the reason | [Readers' leads](leads/readers.md) |
| 44, 67 | A late registration, and a sized topic's time | Fixed, the second in the manual | [Topics' leads](leads/topics.md) |
| 45 | A dead voter stops a cold start | No fix | A dead voter looks like one that is cut off, and the others' disks may be old. The models lose an entry if a majority is enough (`ASK_MAJORITY` in `spec/restart.pml`), or if a named voter is only cut off (`CUT_OFF` in `spec/without.pml`). Voters that went on without it now [heed it no longer](seat-holders.md) |
| 46 | Two processes behind one address | Fixed | [The bug](bugs/two-processes-behind-one-address.md) |
| 47 | After a rollback of all voters, positions are given out again | No fix, by reasoning only | Until a node that knows is back, the voters see just what they would after a power cut. To wait for all brokers but f would catch most cases, but would stop starts that are safe, and miss a rollback of every disk. A Kafka consumer that sends no epoch sends the same fetch in either history |
| 48 | A name's count falls after a recovery | Fixed | [The bug](bugs/name-with-lost-count-repeats-messages.md) |
| 49 | It lags through constant restarts | Open | [The bug](bugs/retention-lags-through-constant-restarts.md) |
| 57 | The audit's checker was changed | The old rules were wrong | [An independent review](tests-asking-less.md) agreed |
| 58 | `KafkaBoundsTest` fails rarely | A likely cause is fixed. The failure was not reproduced | [Kafka's leads](leads/kafka.md) |
| 59 | Slow consumers and crowded readers | The first test was wrong. The others still ask less | The earlier bounds were run. A fetch gives 288 of 400 records with no slow consumer at all. Readers on a stalling link still get 1.09 to 1.17 copies, against 1.05 |
| 60, 64 | A disk's peak, and four readers for eight | The earlier bounds were inside the noise | Both pass today at their seeds, by chance, and were not put back. The rise of the mean by 12 KiB is not traced, and `PacketsTest` still asks less |
| 61 | `UserQuotaTest` was eased | The old test was wrong | `soItDoesInItsFirstTenSeconds` has its 10 s again |
| 62 | Bounds were checked in one partition, and once | Restored | `TrimTest.boundsAreExactAtEveryMomentMeanwhile` and `andInEachOfTensOfThousandsOfPartitions` |
| 63 | Weaker checks of trims and of full peers | Both restored | `SimulationTest`'s trims pass the index's checker. `SegmentWriterTest.aFullDiskStartsNoPause` fails if a full peer is paused |
| 65 | Nine earlier reproductions no longer stage | All nine have a test that is as strict. Four of those are new, and found no fault: a recovery in an upgrade, `--read '*'`, cancelled subscriptions and a deleted journal | [Each verdict](tests-asking-less.md#reproductions-that-no-longer-stage). The other 111 passed at c99e93d1, and sarama has not been run |
| 69 to 75, 77 to 82 | False statements in the manual | Corrected | Those of rows 70, 74, 78 and 80 now state limits that the code still has |
| 80 | Nodes are found slow when all are | One cause is fixed, and two are open | [The bug](bugs/order-even-overload-moves-roles.md) |
