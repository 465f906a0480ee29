# Do readers and groups keep their promises in 0.6?

This is a check by someone who wrote none of the code, at baa5bdc0. No reader skipped, repeated or misread a message under faults. Staged cases found two bugs, and one seed of the product simulation failed.
Each part had two cores of a busy machine, so no time here is a measurement.

## Reproductions

| Scripts | Verdict |
| --- | --- |
| The 16 of 0.5's bugs | All behave. That of Kubernetes was started again after its programs had been installed |
| 19 of the 161 of 0.4's bugs: 16 of `groups-` and three of `bucket-away-` | 18 behave. `groups-key-or-until-reader-told-falsely` shows [its open bug](bugs/groups-key-or-until-reader-told-falsely.md) |
| The other 142, and those of earlier releases | No verdict, for lack of time. Three were stopped halfway |

## The record

Seven groups had members in Java and over HTTP, which came and went beside late readers of topics, shares and single keys. Batches were plain and compressed. An operator evicted members and skipped messages.
Nodes and clients were killed, stopped and paused at random, about a dozen times in the longer runs. The checker was new, and was not tried on planted faults.

| Run | Positions | Deliveries | Verdict |
| --- | --- | --- | --- |
| Relays | 34,516 | 327,925 | Held, once the checker's rule for `keyShare` was corrected |
| TLS, limited rights, trims, small caches and clients of 0.5 | 50,312 | 467,207 | Held. 24 messages came twice within a second of an eviction, which the manual allows |
| Relays, a trim and small caches | 58,271 | 551,292 | Held |
| Clients of 0.5, with both fixes below | 24,128 | 265,418 | Held |

It checked bytes, order, gaps, owners of slots, commits, skips, counts that are too low, and notices of trims. Only two readers and no group met a trim there.
It had no cut links, damaged disks, archive, compaction, quotas, transactions or Kafka's clients.

A crowd of 900 late readers with different filters and 408 members, 256 of them in one group, lost both relays while it caught up.

| Nodes' heap | Verdict |
| --- | --- |
| 4 GiB | All were right and caught up. One stood still for 56 s, and 13 opens timed out |
| 700 MiB, beside a build | The memory for filters was used up. After 130 s, 708 were still behind and one had never moved, with no error. What the plain readers got was right |

Neither stand was traced, and starved processors may explain both.

## Staged cases

| Case | Verdict |
| --- | --- |
| A replay after a skip has ended | [The message was still left out](bugs/member-keeps-forgotten-skip.md). Fixed |
| Members that count, and leave cleanly | [Good messages reached a count of 3](bugs/unreturned-messages-are-counted.md). Fixed |
| Skips and resets, poison messages with up to eight members, hung and evicted members, rights, a revoked token, `accept_loss` and bad parameters | Held |

## A seed that failed

At 4d51c27d with both fixes, `weft-testing/simulate --product 0` fails every time: message 671 is trimmed under `retention.bytes=400KiB` when the checker's bound on the log is 400,720 bytes, of 409,600.
Without the fixes the seed passes. They change no code of retention, but they shift the run.

The first guesses were aborted batches, which the bound leaves out, and a forced trim 19 s earlier. Both were wrong: [retention trimmed too much](bugs/long-transaction-empties-log.md).
