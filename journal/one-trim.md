# One trim

## The problem

Release 0.3 had four commands that trimmed, two more that trimmed on the side, three policies of waiting and two trim points. Most of it served one question:
what does each Kafka partition lose? The root had only approximate runs, so the leader read the log backwards before a trim, and brokers slowed their
publishers to a trickle when that reading fell behind. Two answers were still wrong:

- A group whose 90 unread messages were deleted showed a lag of 0, marked exact.
- A group that had read all of a quiet topic failed as trimmed, because other topics' messages had been deleted.

## The choice

The [topic index](../docs/internals/topic-index.md) can count at any kept position. So a trim names a position, waits until the counts there are stored, and moves the start.
[The manual](../docs/internals/trimming.md) has the steps.

| Source lines, with comments | 0.3 | Now |
| --- | --- | --- |
| Trimming and retention | | 730 |
| Lag, loss and totals | | 1,310 |
| Only for old entries of the root's log, and for nodes of 0.3 | | 1,660 |
| In all, with the summaries | 5,297 | 3,700 |

The index itself has another 3,500 lines, and also gives Kafka's offsets. So the two together are larger than the summaries were.

**Pace.** The leader pursues one target at a time, and the next takes all that has become due. No pacer is needed, since a slow trim is only a longer one.
In the simulator, with every fetch delayed by 300 ms, the log stayed under 12,000 of 60,000 messages. On three real nodes of a busy machine, at 200,000 messages of 200 bytes a second with
`retention.bytes=200MB`, the fullest folder peaked at 262 and 275 MiB, against 264 and 253 for 0.3, and both took the whole load. That is one hint, and 0.3 was not made to read.
If the indexers are slower than the load for good, the disks fill and publishers are refused. Nothing bounds the log earlier any more.

## How many messages a group lost

That needs the count at the group's commit, which the index forgets once a trim passes it. These were thought through, and only the last was built.

| Option | Verdict |
| --- | --- |
| Put the count in each commit | Commits would wait for the index |
| Have each trim add to a counter in the group's shard, and move groups that lost nothing | A trim would need every shard to commit, which a full disk forbids. It visits every idle group at every trim, and moves positions that a user set |
| Keep coarse samples below the start | Never exact |
| Note the count once, in the root, under a hash of topic, slots and position | Chosen. It is a fact about the log, so it needs no fence, no cleaning up and no care for races. If it fails, the loss is only less exact |

Its weak case is a slow consumer that commits what it had fetched after the trim has passed. Then the loss is an upper bound. Whether there is a loss is always exact, by slot:
members of a shared group commit at different positions, so the topic's last trimmed message would stop a group that lost nothing.

`lost` is a gauge, which ends when the group moves on. A Kafka consumer that resets itself between two scrapes is not seen. A counter would have to be stored with the group.

## Forcing

An indexer stores its counts in reserved space, but another program can take the last byte, and lost segments cannot be counted. A trim is the way out of both, so there it forces itself
after a wait. It does not for brokers that are merely down: trimming would not help them, and offsets would jump for nothing. Release 0.3 deferred such a trim, with a second trim point.
Now the request is noted, and the command says so. With full disks it first forced itself even if the indexers were only slow, and so reset consumers that had lost nothing.
Now it asks them whether their writes are stuck.

## Slow fetches

A trim to a position without a sample replays the log up to there, one block of the archive for each round trip. With every fetch delayed by a second, that is
half the pace of a load of 2,000 messages a second. Samples were at least 16,384 positions apart, where `retention.time=1s` keeps 2,000, so hardly a trim met one.
And none was stored during a replay, so each next replay was longer. Release 0.3 kept under 12,000 messages, by slowing publishers.

| Option | Most messages kept |
| --- | --- |
| As it was | 70,000 |
| [Reading eight blocks ahead](alternatives/replay-read-ahead.patch) | 23,400 |
| **A stride of at most a quarter of the kept log, and samples that go on during a trim** | 3,000 |

The two parts of the choice were not measured apart. The stride follows the log's length, so it needs no setting and serves both kinds of retention.
It is left alone until the first trim, so a log without retention pays nothing. A sample and a trim may now each hold a step's samples in memory at once.

**It still fell behind** if the leader, which is a sequencer, also restarts after each second of load: 27,800 of 30,000 were kept. An indexer then lives for three to six
seconds, since it begins anew whenever its node's buckets change. It needs a round trip each for blocks, rows and samples before it has stored anything.

A quicker start reads 32 blocks ahead, loads the newest samples at once, and takes a sample at the trim point when it passes that.
Over 30 restarts in six seeds, the log then peaked at 10,000 to 36,000 of 60,000 messages, and came down again in five. That misses 12,000, and makes counting wait for the store at a trim point, so it was left out.
Two guesses were wrong. Reading ahead by position skips the blocks without messages, which a scan still reads one by one: the peaks were 17,000 to 55,000. And one variant passed the test's own seed, with 11,800, which says little at that spread.
It [went in later](bugs/retention/restarts-outrun-slow-trims.md), with two more changes.

## What could not be deleted

The plan was one small class for old entries. But 0.3's `TrimIfKnown` does nothing if any partition's loss is in doubt, which depends on every run of every track, and on how they were thinned.
A trim raises the view's version, and versions decide at which epoch a segment closes. So a voter that always took the trim, even a moment before 0.3's retry would have, could grant other slices.
The replicated table therefore stays as it was, with none of the leader's work. It can go once 0.3's logs need not be replayed.

During an upgrade this release's brokers keep no tallies. A leader of 0.3 takes that for holes and reads them, which worked on real nodes with kcat and both releases' commands.
A leader of this release cannot write down what partitions lose, so with listeners it waits for the upgrade's end.

The wait first ended with the upgrade. But listeners ask the index only once it has caught up, and a trim in between let a consumer pass over its loss with no error. The wait now lasts until then.

An early rolling upgrade with 15 s of retention once cost a Kafka consumer 6,900 records, with resets. Five more on real nodes lost none of 457,785, for a group and for an assigned consumer, with no reset:
in three orders, with 0 to 20 s between restarts, and once with kills. The cause was not found. A consumer that stalls for longer than the retention would show just that, and was told.

## Wrong guesses

- Asking the shards for their groups looked free. It made an empty table in each of 1,024 buckets, and checkpoints grew by 60%. A test of one broker's limit showed it.
- Totals were first carried over as the old total less the index's count of the same ranges. On real nodes with 15 s of retention, the first trim took those ranges, and a quiet topic's total fell to 0.
  Now only a topic whose run the start cuts needs the index.
- The summaries also listed a topic again if a message had raced with its deletion. Without them, the indexer missed a message that it had counted before it heard of the deletion.

## Two leads

**A full catalog stayed full after retention had trimmed,** in 2 of 17 seeds. Rows lie in pages of 256, and a page counted in full however empty. With 67 segments in five pages, a share of 16 KiB stayed spent, and no trim
could free the ends of each kind's range. Those empty rows no longer count: 25 of 25 seeds pass.

**A test of disk use under `retention.bytes` failed in 2 of 13 seeds.** Closed segments took at most 494 of the 512 KiB. The rest, 190 to 242 KiB, was segments that linger for a few hundred milliseconds before they close, as designed.
The bound of 768 KiB lay inside that noise (717 to 774 over 125 samples). The test now applies it to the mean of 40 moments, with 832 KiB for the peak.

## Members that share keys, below one partition's floor

The index counts by partition and by slot, never by both. So for a member's slots, everything up to the highest floor was taken as possibly lost, and the alert could fire for a
group that had lost nothing. Three ways out were weighed.

| Option | Why not, or what it costs |
| --- | --- |
| Count by both | Up to 4,096 times 256 counts for a topic |
| Alert only on a lower bound | A stuck member's real loss in one partition would never alert |
| **Replay the stretch for those slots** | Chosen. Other lookups wait behind a replay, so it takes at most 262,144 positions. Beyond that the answer is the lesser of the partition's count and the slots', and is marked as a bound. It is above 0 only if that partition hid a message while the member had unread ones below the floor |

## How long a trim waits, as of 0.6

It is withdrawn after 10 s while more than f brokers are down or the archive has a problem, and otherwise after 160 s without progress. The error says where the log begins, and no more is deleted.
During an upgrade nothing can be withdrawn, so a leader of this release refuses at once a trim that would be held up. If you interrupt the command, or it says that the trim may still follow, run it again to have it done or withdrawn.

`--force` waits at most 2 s, for counts that keep Kafka's commits in range if they lose nothing. Full disks and lost segments can keep the index from storing anything. A trim then stops waiting for the index, though never for the archive: an admin's after 4 s, and
retention's after 30 s. While full disks still take the index's counts, it waits for up to 2 minutes.

After a forced trim that cost a kept topic messages, Kafka's earliest offset is after the loss. Weft's readers can still get what lies before it, and so can consumers with an offset there.

## Other rules of a trim, as of 0.6

If indexers keep being replaced before they have read back to the target, the leader names the log's end instead, and trims there once that is due.

An admin's client asks again until the log begins where it should. If the trim is held up, a command withdraws the request, and only then is the client refused.
That command calls off every admin's request, and those who are still waiting have theirs noted again. Before format 5 there is no such command, so the leader notes no request that would be held up.

After an upgrade from before format 4, listeners do not ask the indexers yet, and would let a consumer pass over a loss. So a cluster with a Kafka listener trims nothing until the indexers have caught up, unless its disks are full or segments are lost.
