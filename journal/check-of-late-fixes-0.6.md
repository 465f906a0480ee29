# Do the late fixes of 0.6 hold?

An independent check at 62dd17fe, with real processes on four crowded cores. Each case ran once, and the verdicts are those at that commit.

## What held

| Fix | Check |
| --- | --- |
| [A long transaction's commit trims nothing recent](bugs/long-transaction-empties-log.md) | 100 MB beside one transaction, under a limit of 20 MB. The last 16 to 18 MB and the whole transaction stayed through a restart, a new standby, a switch, a promotion and a restore. Also with three brokers and an emptied disk, and on a disk that ran short |
| A slice may be larger than `follow.window` | A batch of 1,500, a transaction of 5,000 and a backlog of 2,400, with a window of 1,000. A promotion then began above every position that the primary had given |
| A standby with a tighter retention does not take over | By time and by bytes. With the primary dead, raising the limits let the promotion go ahead |
| A promotion after a restart raises no false alarm | Three nodes under transactions |
| A pair with TLS switches | There and back, after the restart that the command asks for. A revoked token stayed revoked through a promotion |
| Readers go on when filters have no memory | 1,308 readers with heaps of 700 MiB, and both relays killed. All got the right messages, but one stood still for 46 s |

A pair with f = 2 lost nothing through a switch with two nodes down on each side. A promotion with two emptied disks kept all that the standby had served, and so did the loss of two more nodes.

## What did not

| Find | Cause, from reading the code |
| --- | --- |
| A switch deleted 1,110 of 1,500 messages on both clusters. The primary's brokers had limits of 20 and 500 MB, and the standby's one had 40 | The comparison took the lowest limit for every broker, though an excess moves to those with room |
| One open transaction of 33 KB filled a disk of 500 MB under a limit of 100, and was not aborted. All publishes were refused | Pinned segments do not count, so the log's start never rose. The guard counted only those below the start |
| Messages had a count of 3 at their first delivery, in Java and over HTTP, when members committed and left at once | A window that is asked for and never handed over is not taken back |
| A group's Kafka offsets expired on both clusters after a switch | `kafka.group.expiry` is not compared |
| A POST hangs for over 30 s at a standby that has never reached its primary | Not traced |
| After a promotion, `weft status` counts the hole as messages | Not traced |

The first, second and fourth were run again with their fixes. Both switches were refused, with a warning in the status. The transaction was aborted at 289 MB, and no publish was refused.
