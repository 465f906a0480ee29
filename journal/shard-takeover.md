# Where do shards run, and how does another node take one over?

## 17. Placing and moving shards

### The problem

A failover must be quick, and a planned move must stall publishers for less than 250 ms. Both give a range of buckets a new
generation, and the new owner must first replay that range.

### Who decides

Failover is decided inside the state machine, in the entry that ends the owner's incarnation. A leader that first saw the
death and then proposed a move would pay a second commit, and could die between the two. The price is that placement there
must be deterministic, so it knows nothing of load.

Everything else is planned by the leader from the view alone. A step names the generations that it replaces, and is
refused if one has gone. So a new leader needs nothing from the old one, and a failover in the middle of a reshard needs no
special case.

### Splitting and merging

The first plan was to split a shard in place and move a half afterwards, on the guess that the owner already had the state.
That was wrong: an owner's state runs ahead of the commit, so no later generation may use it, even on the same node. Every
new generation has to replay. Then nothing is gained by splitting in place, and one command does it all: replace these
generations with these ranges on these nodes. Going from 2 shards to 16 takes two steps.

### Warming

Resharding 2, 16, 2, 5, 3 under load, in the simulator at a07a14f, four seeds
(`mvn -pl weft-testing -am test -Dtest='ReshardingTest#*NoLongStall' -Dweft.seeds=4`):

| Option | Longest wait for an acknowledgement |
| --- | --- |
| Commit at once (`alternatives/cold-moves.patch`) | 209 to 215 ms |
| Ask each new owner to replay first | 5 to 6 ms |

The cold figure is for 48 publishers and a checkpoint every second. It should grow with both, which was not measured. A
step still goes ahead cold after 10 s, because a drain that never ends is worse than one stall.

### Balancing by load

Shards were at first balanced by count alone, so two busy ones could share a node beside idle ones. The leader already sees
every slice, and a slice's bytes follow its batches, so it knows each shard's load without a new message.

Moving one shard would fight the rule that evens the counts, so the step is a trade of two. It must take a fifth off the busiest
node, on load that has lasted 10 s, so it cannot go back and forth. `BusyShardsTest` shows it with no wait over 250 ms (simulated).
Cutting ranges by load was rejected on paper: publishers are hashed, so a range is hot only for one hot publisher, whom no cut can split.

Which node stands by is chosen inside the state machine, and we left that alone although it often picks the leader's node
([68](cold-code.md#68-a-node-on-one-core)). Voters of two versions would name different heirs for one generation. Such a change needs a new entry version.

### The cost

Ranges are equal, so with one shard on each node there is nothing to trade, and a hot publisher's shard stays the busiest. Steps
run one at a time, so a slow warm-up delays the next.

## 27. Checkpoints and takeover

**Problem.** A shard's tables run ahead of what is committed, but a checkpoint may hold only what is committed, and
writing one must not stop the shard.

**Options, weighed on paper.** Draining the pipeline before each checkpoint stalls publishers for a commit, several times
a second. Keeping a second, committed copy on the owner doubles its memory and work. Chosen: write a few buckets at once,
seal the slice, and store the record when that slice is granted, with the few grants that resolve its provisional positions
appended. Such a record is right whoever wrote it, so the root needs no generation check for it.

**Consequences.**

- An owner's state cannot pass to the next generation, even on the same node. So a split, a merge and a move all warm a
  follower for the new range first, and a warm and a cold takeover are the same code.
- Confirmed marks travel in slices, as a count of the outcomes still kept (2 bytes), or a standby's memory would grow without
  bound. A mark that only an ask carried is forgotten in a takeover, which costs a few outcomes kept for longer.
- A named identity never expires. Its name has to keep the slot anyway.
- Idle buckets are checkpointed too, so that retention can move on: 64 small steps every 10 s for the whole cluster.

**Measured** (b180b72, tmpfs, machine load about 47 on 32 cores, one trial). During `weft bench ordering --rate 500000
--publishers 300000`, the owner got SIGKILL. It was declared dead after 165 ms, and the standby served 50 ms later. The
slowest grant of the run took 627 ms, catching up included, with no violation. A cold takeover under load was not timed.

**Tests.** Five bugs were planted, one at a time except for the last two, which shared a run. Answering a repeat before a commit and
taking over before the replay ends were caught at once, and one is in entry 25. Leaving a loaded checkpoint's positions
unresolved is caught by the test with a full pipeline. Replaying the slice that a checkpoint ends with survived that test,
which was written for it. Expiries are certain to be in that slice, and a test with those catches it.

## 343. A shard's new owner waited for the archive

**Problem.** After unrelated changes moved the simulator's random numbers, `StallTest` found a partition (random links of a minority, seed 28) that stalled publishers for 1,468 ms, against its bound of a second.

**Cause.** A shard's owner and its standby were both lost, so a third node had to replay the shard. It needed epochs that had left its cache and were not archived yet. A new leader stored its first block half a second after
its election. And a period that was spent on a page of the directory, or on a segment that had been closed, stored no block until the next. The takeover ended just after the second period, having taken 1,037 ms.

**Fix.** A new leader stores a block at once, and a block that is due follows a page or a refusal at once. That seed now stalls for 557 ms, which is the longest of the 30.

**A test that relied on luck.** `LossRecoveryTest.whatIsStillInAJournalIsNotGivenUp` failed for the same reason. It cut the power with one seed, and expected that some bytes were then in the journals alone. That is so for 5 of 16 seeds,
and with the other 11 the cluster was rightly ready, with all its data. The test now goes through the seeds until it meets that case, makes all its checks there, and also checks each seed on the way.

## Why a deposed owner's checkpoint is good

An owner's tables run ahead of what has committed. So it stores a checkpoint only once the last slice in it has been granted. Such a checkpoint is good whoever wrote it, even a deposed owner.
