# A standby cluster

## The problem

A company that runs on one log must be able to lose its site. A restore loses all that came since the backup, and gives those positions out again.

| | A stretched cluster | A standby |
| --- | --- | --- |
| Ack p50, sites 30 to 70 ms apart | 120 to 240 ms measured, 60 at best computed | Unchanged |
| A lost site costs | 1.2 to 1.5 s, measured | An operator's command, and the last cut's messages |
| Bytes between sites for each published | 2.7 to 3.1, measured | About 1 |
| Needs | Three sites, three copies | Two sites, four or six copies |

Stretching cannot meet a p99 of 100 ms, so the standby was built. Republishing would change positions. Replaying the primary's entries would give every node two views.
So it is a backup that never ends: [segments under the same ids, and then a cut of the root](../docs/internals/standby.md).

## Choices

**No hold.** The first design had the primary keep segments for the standby with a `SegmentHold`, as for a backup, and give that up on a short disk.
But a cut is a whole state, so the standby never needs a segment that a later cut lacks. Without a hold a long copy can fail at its oldest segments, and then goes on with a later cut.
It copies the newest first, so each round is shorter than the last while the link is faster than the publishers. An absent standby then cannot fill a disk, and there is no fresh start to keep a ceiling through.

**Growing copies stay unclosed.** The design said to add growth to closed segments. But a broker seals a closed copy at the length that the catalog last told it, and an answer that was on its way would cut a copy that had grown since.
Appending to the copy's file was rejected too: a power cut can garble the last block, on all f+1 brokers at once. So bytes go through the store's log, and a broker that has restarted makes the copy again through `Repairer`.
That fetches up to one segment a second time for each that was open.

**The standby has the primary's history.** Clients bind to a history, and could not go on after a switch otherwise. Nodes stop when their log's history is replaced, so a new standby lets no node join until it has asked the primary for that. Its folders keep an origin of their own.

**Settings are each cluster's own.** The design copied them. They name nodes, and hold timeouts that suit one site.

**A change of role begins a new leader term.** Twenty parts start work in `lead`. Ending the term stops all of it, and no part needs to know about roles.

## What failed

- A segment's mark can rise without a new byte, when a held batch is released. The first version sent marks only with bytes. The comparison after each cut found that in four of four seeds, within 40 simulated seconds. After a promotion, a trim would have dropped such a segment too early.
- Clients first learned of a switch from `Describe`. Until they asked, the old primary told them its own end of the log, which the new primary had passed: the checker found 217 to 328 such answers in each of three runs.
  Now a node ends its clients' connections when it stops ordering, names the primary in each `WELCOME`, and the last cut waits until every node knows.

## Left out

Failing back without a new copy, and object stores. Both are refused with a message. A revocation cannot be made on the standby alone.
