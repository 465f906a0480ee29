# How does a running cluster change its f?

**The problem.** A cluster that began with three nodes could never come to survive two failures. The root kept its f, but writers, relays and Kafka's listener read their node's file,
a node with another value was refused, and the number of seats was fixed.

**The answer.** The view has two numbers. Copies are written, repaired and dropped by the *wanted* f, which changes at once. The *promised* f rises last and falls first.
The command that raises it checks every segment itself, so a leader's stale count cannot raise it. It names its change, since the operator may have gone down and up again meanwhile.

## Seats

MicroRaft commits on half of an even number, so seats come in pairs, and only one real voter may change at a time. Three become five through four voters and a vacant seat.
[resizing.pml](../spec/resizing.pml) was written before the code, and decided these.

| Option | Outcome |
| --- | --- |
| Seat both spares in one entry | Two quorums miss each other. Spin needs 1,448 states |
| An ordinary vacant seat in between | A cold start then allows two lost logs, while the root of three may have committed on just those two |
| **A vacant seat with a mark, the margin** | A cold start allows what the smaller root does. The mark is a field that vacant seats did not use, so the log's format is the same |
| Raise the promise when the fifth seat has committed | The first plan, and wrong. Two first voters come back with old disks, the third had lagged, and all three start the old root |
| **Raise it when every voter has stored that** | One of any three first voters knows better. So a raise waits for a voter that is down, or for its spare |
| Lower the promise with the seats | Two lost disks are promised while three seats are left |
| Use the overlap of a drain | Not built. A new leader ends an overlap by itself, and a cold start does not wait for the fifth node |

A lowering drops voters that are away first, so it works with f nodes down.

**What cannot be had.** A disk from before a raise knows nothing of it. If all the voters of that time come back on such disks, and reach no later voter, they start the old root.
From 1 to 2 that takes three disks, which is beyond the promise. From 0 to 1 it takes one, so [a lone voter listens before it starts](bugs/old-lone-voter-starts-own-root.md).

## Copies

| Question | Choice, and why |
| --- | --- |
| Who adds them? | Repair, unchanged: every group lacks a copy. It already yields to publishers, and leaves out of `retention.bytes` what would trim |
| Are segments short of copies meanwhile? | Not in status, alerts or `/ready`, which go by the promise. Otherwise each raise would page someone, and hold up restarts |
| Open segments | All close with the first command, and the root registers only the new number. Empty ones count, since a record may be on its way |
| Who drops them? | The catalog strikes one holder off at a time, and the broker asks leave as after a repair. Brokers could not choose alone, since two might both delete |
| Which one? | Never the one in a second rack, even if that rack is down, or too small to count at the lower f. Then by a hash of the segment, so that all get room back |
| What if a holder is down? | The surplus stays, and the change ends without it. The leader goes on dropping for good |
| A log at its `retention.bytes` | Refused. New segments with more copies would shorten it by a third, which nobody asked for |

The check of room adds up what each broker can take. It does not try a placement, so uneven racks can pass it and then wait. The promise stays low meanwhile, and the change can be taken back.

## Files

Once f has been changed, `faults` in a node's file is ignored. Requiring the new value would make every node that restarts during the change wrong in one way or the other.

## Figures

Five nodes and the load shared four cores and one disk, beside other work. The log had 2.1 GB, and 5 MB/s were published. One run each.

| | Took | Ack p50 | Ack p99 | Longest stall |
| --- | --- | --- | --- | --- |
| No change | | 17 ms | 62 ms | 100 ms |
| From 1 to 2 | 36 s | 18 ms | 107 ms | 243 ms |
| From 2 to 1 | 5 s | 23 ms | 84 ms | 201 ms |

**Tests.** `RandomResizingTest`, `ChangingFaultsTest`, `FaultsCommandTest`, and a quarter of the product simulation's seeds, which then destroy as many nodes as status promises.
