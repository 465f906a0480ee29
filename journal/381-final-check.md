# 381. The audit after the last fixes

All eight runs of `audit/run --seed 10291`, four clusters at a time on 32 cores, with 170 s of faults each (40 s for the last).
The machine was overloaded, at a load of up to 230. **Both rounds failed.** No rule found an acknowledged message lost, repeated or
out of order. But a scenario that gets stuck has no final read, so it shows less.

| Scenario | At 61151253 | At 5e6c5683 | Acknowledged there | Node faults |
| --- | --- | --- | --- | --- |
| `f2` | Pass | Pass | 448,463 | 10 |
| `f1-time` | Pass | Pass | 401,535 | 14 |
| `f2-tls-bytes` | The checker crashed | Pass | 539,000 | 11 |
| `f2-heavy` | Readers hung | Pass | 5,083,885 | 35 |
| `f2-crowd` | Repair did not end | Pass | 3,433,192 | 15 |
| `f1-tls-heavy` | Readers hung, and `reader` 4 times | **Fail:** `reader` 5 times | 6,288,927 | 31 |
| `f1-tls-trim` from release 0.1 | Repair did not end | **Fail:** `stuck`, `incomplete`, `early-loss` | 1,072,602 | 15 |
| `f2` from release 0.1 | Pass | Pass | 238,471 | 20 |

The second round also killed or paused clients 741 times. It excused 4,534 passes of a trimmed record by Kafka's consumers that were not
told (6,243 in the first). One record may count several times.

**Separate machines** passed at 61151253, and were not run again: five servers and a relay, 3,923,979 messages acknowledged, 29 faults, and 814
such passes. Power was cut 14 times, 5 of them on all servers at once.

## What the first round found

- **Readers hung on an idle log.** Restarted from a copy of its disks, the cluster served everything, so the fault was in memory. Three guesses
  were wrong: the memory for reads from the disk, the background budget, and the index's cache. `audit/run --scenario f2-heavy --seed 10291
  --seconds 25 --fault pause` showed it again. In the relay's heap, all 18 assemblers had a window to start, held no memory, and waited
  for nothing. Each had been refused spare memory, and no release woke it. Fixed by 3e9e9c51.
- **Repair's fetches timed out** behind those of readers that were catching up. Fixed by 5e6c5683.
- **The recorder** noted a second result for one Kafka restart, which the checker could not read. Without those three lines the record passes.
  The second round has that fix.

## What still fails

No limit or rule was changed for these.

- **Repair is slow on a starved machine.** 90 s after a wiped node was started, 135 segments still lacked a copy. No copy failed, and
  the node gained a steady two segments a second, or 1.3 MB/s. It copies one at a time. The scenario ends there, so neither round reached its
  `admin trim` after an upgrade.
- **Kafka's consumers passed trimmed records untold before any fault was injected.** Each went on from just after the log's start, so no kept record was
  skipped. The manual allows that when retention cannot wait, and here its allowance of an eighth of 1 GiB lasts a few seconds. The record does not show
  that this was the cause, and the audit excuses it only near a fault.
- **One message was given up after 29,955 ms of its 30,000.** The manual counts the timeout for a batch and the audit for a message, so it
  had probably joined a batch that was already open. It was reported as lost, and no reader got it.
