# Placing and moving shards

## The problem

A failover must be quick, and a planned move must stall publishers for less than 250 ms. Both give a range of buckets a new
generation, and the new owner must first replay that range.

## Who decides

Failover is decided inside the state machine, in the entry that ends the owner's incarnation. A leader that first saw the
death and then proposed a move would pay a second commit, and could die between the two. The price is that placement there
must be deterministic, so it knows nothing of load.

Everything else is planned by the leader from the view alone. A step names the generations that it replaces, and is
refused if one has gone. So a new leader needs nothing from the old one, and a failover in the middle of a reshard needs no
special case.

## Splitting and merging

The first plan was to split a shard in place and move a half afterwards, on the guess that the owner already had the state.
That was wrong: an owner's state runs ahead of the commit, so no later generation may use it, even on the same node. Every
new generation has to replay. Then nothing is gained by splitting in place, and one command does it all: replace these
generations with these ranges on these nodes. Going from 2 shards to 16 takes two steps.

## Warming

Resharding 2, 16, 2, 5, 3 under load, in the simulator at a07a14f, four seeds
(`mvn -pl weft-testing -am test -Dtest='ReshardingTest#*NoLongStall' -Dweft.seeds=4`):

| Option | Longest wait for an acknowledgement |
| --- | --- |
| Commit at once (`alternatives/cold-moves.patch`) | 209 to 215 ms |
| Ask each new owner to replay first | 5 to 6 ms |

The cold figure is for 48 publishers and a checkpoint every second. It should grow with both, which was not measured. A
step still goes ahead cold after 10 s, because a drain that never ends is worse than one stall.

## Balancing by load

Shards were at first balanced by count alone, so two busy ones could share a node beside idle ones. The leader already sees
every slice, and a slice's bytes follow its batches, so it knows each shard's load without a new message.

Moving one shard would fight the rule that evens the counts, so the step is a trade of two. It must take a fifth off the busiest
node, on load that has lasted 10 s, so it cannot go back and forth. `BusyShardsTest` shows it with no wait over 250 ms (simulated).
Cutting ranges by load was rejected on paper: publishers are hashed, so a range is hot only for one hot publisher, whom no cut can split.

Which node stands by is chosen inside the state machine, and we left that alone although it often picks the leader's node
([68](68-one-core.md)). Voters of two versions would name different heirs for one generation. Such a change needs a new entry version.

## The cost

Ranges are equal, so with one shard on each node there is nothing to trade, and a hot publisher's shard stays the busiest. Steps
run one at a time, so a slow warm-up delays the next.
