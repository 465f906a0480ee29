# When must copies be in two racks?

## The problem

Release 0.5 preferred several racks and promised none. On nine real nodes in three zones, with f = 2, eight seconds of congestion on one zone's uplinks left a segment with all three copies
in that zone. Status said that all was well. Losing the zone then cost 7,232, 960 and 2,560 of 160,000 acknowledged messages, in three runs of three.
A writer gave up racks by its own judgement: for an overdue chunk, for a stalled replica and for a silent rack. The detour stayed open for up to ten minutes, and repair mends only closed segments.

## Options

Only the last was built, so the others have no figures.

| Option | Why not, or why |
| --- | --- |
| Close such a detour soon, and repair it | The congestion that causes it also stops the repair, and may be the beginning of the zone's end |
| Always as many racks as copies | One slow zone of three would stall every publisher. Two racks survive the loss of one |
| A fixed least number of racks | The first proposal. With two zones, losing one would stop publishing, so it is only the setting `racks.min` |
| Two racks while two are live, by each writer's own timers | That is the bug: congestion and loss look alike from one writer |
| Each rack needs a share of its own | Among twenty equal racks none has a large share |
| **Two racks while two count, by the view** | Writers, repair and the catalog ask one function of replicated state |

Two racks count if the live brokers outside the largest are at least 1 in 2(f+1). They take one copy of everything, so they then bear at most twice their share.
Without that bound, one broker in a mistyped rack would be sent the whole log.

A rack whose disks are full or hang is live and useless. The brokers' reports of their room come in steps and do not show a hang, so the leader asks brokers what writers ask them,
once a second and only until two racks have said yes. Silence counts as yes. A writer that has room in just one rack waits for this verdict, and refuses nothing meanwhile.
The same verdict frees slices, checkpoints and epochs, and `racks.min` never binds them or the archive, so no trim waits for a rack that is down or full.

The rule is part of `ReplicaPlacement.isEnough`, which writers, spares, repair, drains and deletions already used. The root also refuses to register a segment against it, closes those that it finds open, and ranks it above a drain when it drops a holder.

## What it costs

- Publishers wait while all other racks are slow. With two racks, they wait for the root's verdict on a lost one, where a writer used to leave it by itself.
- When a second rack begins to count, chunks that are under way may still be acknowledged in one. Status counts them until repair has spread them.
- The rule needs format 6, since it changes which copies the root's commands keep.
- The leader of a cluster with racks opens f+1 connections a second, and more while brokers are full.
