# Does release 0.5 keep its promises?

No check below lost, reordered or misread an acknowledged message. But the last independent tests still found bugs, and [29 are open](../README.md#known-issues), beside four older issues.

The last change of code is 2f12764e, which lowers one constant of a2d8b333. Some checks ran at b185a2d3, before four small fixes. The machine had 32 cores and a load of 50 to 240.

## Checks

| Check | Commit | Verdict |
| --- | --- | --- |
| `.ci/run` in a fresh clone, with rolling upgrades from d17d22c1 and e084fb6b, data of all four formats and `audit/features` | a2d8b333 | Passed |
| The linters, `ProductSimulationTest`, `HiddenTombstonesTest` and `MovedKeysTest` | 2f12764e | Passed |
| `bin/weft demo` in a fresh clone | 2f12764e | Passed. `mvn verify` ran only within `.ci/run`, with `-Ppeers` |
| `audit/run --seed 41` | a2d8b333 | All seven scenarios passed, with 17 million acknowledgements and 120 million deliveries |
| New seeds from 6000 on | a2d8b333 | None failed: 100 of the product, 300 of random faults and 100 of conditions |
| The 161 reproductions of 0.4's bugs | b185a2d3 | 152 behave |
| The 120 of earlier bugs | a2d8b333 | 111 behave. The other nine already did not apply to 0.4, and [have tests](tests-asking-less.md#reproductions-that-no-longer-stage) |
| The eight of release 0.1 | a2d8b333 and 2f12764e | All passed. Four first found their port taken by another run, and were started again |
| A record of clients under faults, by someone who wrote none of the code | b185a2d3 | See below |

## Every failure

| What failed | Verdict |
| --- | --- |
| `audit/run`'s scenario `f2` at df93d072 | A new name was refused after a recovery, as the manual says. The audit's operator [now accepts repeats](tests-asking-less.md#release-05) |
| Seed 3 of the product at 96afc82e, and seed 6175 of 200 at b1d55c79 | [A hidden tombstone was shown](bugs/model-hidden-tombstone-shown.md). Both pass at a2d8b333. Only the first was traced |
| Two seeded tests of overload, when the view grew by 8 bytes | [The fix was made without those bytes](bugs/model-recovery-forgets-forced-trim.md). Why the tests are that close to their limits is not known |
| Four reproductions | They show open bugs: [one key](bugs/groups-key-or-until-reader-told-falsely.md), [a share](bugs/groups-share-told-of-message-hidden-before.md), [short-lived producers](bugs/kafka-short-lived-producers-use-up-names.md) and [a flood](bugs/rights-kafka-flood-fails-stored-records.md) |
| Three reproductions | [They were replaced](tests-asking-less.md#release-05): two of upgrades, and `bucket-recovery-never-deletes-old-objects`, whose test asks less |
| `backup-lost-page-drops-every-kept-topic` | It picked a segment that had no page. A second run staged its case, and behaved |
| `crash-rolled-back-voters-overwrite-objects` | In 3 of 10 runs the cluster was not ready a minute after it got its latest disks back. In the two with logs, the processors were starved and the spare had stopped, since it had joined the old disks. [The manual](../docs/recovery.md#all-voters-were-rolled-back) names that. No run overwrote an object |

## The record

Nineteen runs had 1,262,786 positions and 202 faults, with f = 1 and 2, disk errors, and in part an object store or TLS. Fifteen were judged by an earlier checker with its rules unchanged.

| What it reported | Times | Verdict |
| --- | --- | --- |
| A reader of one key was told of a trim falsely | 14 | [Open](bugs/groups-key-or-until-reader-told-falsely.md) |
| A commit was lost | 18, in one event | `seek(e.start())` had moved slots back to their commit. 34 messages came again, and none was skipped |
| A Kafka record was stored twice | 3 | Java's producer renumbers after a timeout, which the manual names. Its log shows that for two. The third has the same pattern |
| A reader began at another position | 2 | It opened past a trim that took none of its messages |
| No acknowledgement for 82 s, after all nodes were killed and two wiped | 1 | Probably [starved processors](bugs/cluster/leaders-churn-when-starved.md), at a load of 200. That seed had no stall at 2f12764e on a quieter machine, where the checker reported only the first, second and fourth kinds |

Not traced: Kafka's producers waited 20 to 60 s in one run and failed to flush at their close in three. The checker missed one of 45 planted faults.
The record has no power cuts, corruption, backups, recoveries, upgrades, rights or rates of quotas. The audit covers some of those.

## Independent tests

| Part | New bugs | Still open |
| --- | --- | --- |
| The record against the promises | 4 | 1 |
| Clients and connectors | 4, of which two were the same as above | 0 |
| The operator's tools | 2 | 0 |
| Five tests of the fixes, in turn | 3, 5, 2, 3 and 2 | 7, and a remainder of one more |
| The last record | 0 | |

Most finds in fixes were caused by those fixes. They gathered in two places: tombstones of keys that added partitions have moved, and the guards against Kafka's late requests. Expect more there.
Of 0.4's 161 known bugs, 156 are fixed: all 45 of lost data, 9 crashes, 3 of security, 31 hangs, 35 of 38 wrong answers and 33 of 35 broken promises.

## What the fixes cost

Each build ran three times in turn, on an idle machine with 32 cores and JDK 17:

```sh
bench/point --systems weft --retention 1GiB --prime 15 --prime-rate 400000 --warmup 1 --seconds 6 --rates 6400,200000,500000,0
```

| Messages/s | e084fb6b | b185a2d3 | e084fb6b, earlier | ed9c05c7, beside that |
| --- | --- | --- | --- | --- |
| 6,400: ack p99, ms | 9.1, 7.8, 9.1 | 9.5, 7.3, 8.0 | 8.7, 97.1, 9.7 | 8.5, 9.4, 8.9 |
| 200,000 | 18.1, 8.8, 8.7 | 10.0, 7.9, 8.1 | 9.5, 310.5, 10.7 | 11.9, 9.2, 9.6 |
| 500,000 | 28.1, 13.3, 11.1 | 13.7, 11.7, 21.2 | 42.2, 24.8, 32.1 | 44.0, 365.6, 26.0 |
| Peak, thousand/s | 645, 845, 747 | 648, 659, 624 | 384, 642, 731 | 572, 651, 607 |

Latency is within the noise. The median peak was 13% lower here, and 17 to 22% in the two pairs that the host disturbed least. No run had a violation.

**That loss did not reproduce.** At this retention the files are just large enough to slow the disk down, and [nine more pairs](size-of-the-files.md#release-05-does-not-peak-lower) show no difference.
