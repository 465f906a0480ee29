# How do a group's members share keys and skip nothing?

## 37. Groups

**Problem.** Members must divide the keys with no partition count to choose, skip nothing, and never have a stale commit
believed, while the shard that holds the group can fail at any step.

None of the alternatives here was built or measured.

| Question | Choice | Why not the other way |
| --- | --- | --- |
| One mechanism or two | An exclusive group is one whose oldest member is given all 256 slots | Two would need two fences, and a group could not change mode |
| What a commit is fenced by | The generation in which each of its slots got its owner | One generation for the group would refuse every member's commit in flight whenever anyone joined |
| Whether members are durable | Yes, though their clocks are not | Otherwise every shard failover would be a rebalance, with its repeats |
| When a slot moves | When its owner releases it, at its next poll, or after its timeout | Moving it at once would have two members work on one key in every rebalance |
| Whether a release commits | No | The client cannot know that the application's work is durable, so that could skip messages |
| Whether a heartbeat waits for a commit | Only if it has news | 300 groups would otherwise add 1,200 commits a second. A deposed shard can say "no news" wrongly, but cannot take a commit |

**Cost.** A member hears of a change only at its next heartbeat, so a hand-over takes up to two of them, 500 ms. A member whose
share changes drops what it had fetched, and reads again from its lowest slot. A group has at most 256 members. A member whose
application hangs while its process lives keeps its slots until a rebalance needs them.

**Found on rereading.** `seek` past the end followed at once by `commit` stored that position, and the group would have passed
over everything up to it. Such a commit now asks for the log's end first.

**A wrong test.** The check that each key is first seen in order across members failed at first, because it compared the
monotonic clocks of different simulated processes, which have different origins. It now uses the world's clock.

## 111. Groups that skipped or stayed, and a search that guessed

Each of these was a warning in the manual. The options were judged on paper.

### Taking back a dropped topic

A group has one position for all its topics, so it passed over a topic's messages while it was not reading that topic.

| Option | Why not |
| --- | --- |
| Refuse every change of topics | A service could not add or retire one |
| A position for each topic | 256 slots times 1,024 topics, and the group's messages would no longer come in the one order |
| Go back by itself to where the topic was dropped | Repeats all else since then, perhaps months, unasked |
| Refuse only the topic's return, until a reset | Chosen. The error names both positions |

The marks are hidden named offsets, so the stored format is unchanged. A group that named no topics and then named some does not
know what it dropped, so its next added topic is refused once, even a new one. Drops from before the upgrade left no mark. Kafka's
groups have an offset for each partition, and never had the fault.

### Kafka's groups never expired

A listener now counts hourly sweeps in the group itself. A stored time would have let a step of the clock delete offsets, and a
timer in memory would never fire on listeners that restart weekly.

Deleting would not do for the end. A paused sweeper's deletion could take a later commit with it, and each deleted group keeps
its name and fence for good. So the end is a fenced commit, and a bucket's forgotten groups share one fence. That fence only
says where new terms start, so one user's high fence shuts out nobody, which was the fear in [entry 52](kafka-groups.md#52-kafkas-groups-on-named-offsets).

Writing this showed that describing a group through Kafka took its register, and so fenced a program that uses `commitOffsets`.

### Kafka's search by time

The contract is the first record whose timestamp has reached the time. The search broke it in two ways. It looked back only
100,000 positions, so at 1 M messages/s a producer's clock that was 0.1 s ahead had records skipped. And after 5 s it gave the
offset that it had reached, with a made-up timestamp.

| Option | Why not |
| --- | --- |
| Note how far ahead records are when they are produced | The listener does not see what Weft's own publishers send |
| Keep timestamps in the index | Changes every descriptor and stored epoch |
| Read from the start, and remember how far that got | Chosen |

`kcat -Q` behind 1.7 GB on tmpfs took 1.2 s, and 18 ms the second time. On a log of terabytes the first search outlasts
clients' timeouts, so `kafka.timestamp.lead` lets an operator who trusts the timestamps skip most of it.

### Warnings that stay

| Warning | Why |
| --- | --- |
| A Kafka group that is stopped for longer than retention follows `auto.offset.reset`, even on a quiet partition | Nothing records which partitions a trim took. Hiding the error would hide real losses from those who set `none` |
| Never run `init --config` again | On up to f nodes it is an old disk, which the restart rule covers |
| A batch is refused whole | Each of its messages is reported lost |

### The long stall

`weft-testing/soak --minutes 12 --data /dev/shm`, with the seed of [entry 56](fault-tests.md#56-long-runs), on shared cores:

| Commit | Rate | Faults | Violations | Slowest acknowledgement |
| --- | --- | --- | --- | --- |
| `8569a0f` | 1,000/s | 222 | 0 | 978 ms |
| `2c57e1f` | 3,000/s | 227 | 0 | 2,007 ms |

The 2 s came when the root's leader stopped hearing the other nodes, while clients still reached it. Its shards had moved after
0.6 s, and we did not find which timer the rest waited for. The 9.6 s did not come back, and stays unexplained.

### Scrapes

The first scrape's time is spent on the `web` loop, which no role uses. One gauge takes a lock, to read a map's size.
`MetricsTest` hangs a scrape, and records, adds and removes meters meanwhile. Warming it up would slow every node's start.

## 157. Committing a chosen position while keys move

### The problem

A consumer that hands messages to other threads can commit only what those have finished. Kafka's has an offset for each
partition. Weft's reader has one position for all its slots, and goes back when it gains slots that were left further behind.
So "position 200" is ambiguous. A member reads its own slots to 300, gains others at 0, and has been handed those up to 300
when its worker finishes message 199 of the first round. Storing 200 for all slots would skip the new slots' messages at the next crash.

### Options

| Option | Verdict |
| --- | --- |
| Store the position for every slot, and tell users to drain their work in the listener | Skips messages by default. Built as a check: see below |
| A position for each slot, as in Kafka | Exact, but a slot with no message never moves, so it holds the group's position back until retention passes it. Users would track 256 numbers |
| An opaque mark, taken after a poll | Exact, but cannot point into a poll's messages, which is the commonest use |
| A plain position, counted for the earliest pass over it that is not yet committed | Chosen |

`Passes` keeps the rounds that a commit can still mean. Taking the earliest can only store too little, and the next commit
beyond that round makes up for it. The one rule for users is to commit in the order in which messages were returned.

With the check of passes taken out of `Share.finishUpTo`, which is the first option,
`RebalanceTest.laggingCommitsSkipNothingWhileMembersComePauseAndDie` skips messages on all four of its seeds.

### The listener

It follows Kafka's cooperative listener: called inside a poll, only with the slots that move, `onLost` falling back to
`onRevoked`, and `onRevoked` at close. Nothing changed on the wire. A member already released slots only at the start of a poll and
behind its earlier commits, so the call just goes before the release. One case needed more: a slow member can learn at once that
some slots are lost and others revoked. Its commit in `onRevoked` would be fenced for the lost ones, so those are left out of it.

## 141. Lag in a group's own messages

**The problem.** Lag was the log's end minus the committed position, so a group with one unread message could show 60,007. Once
Kafka's control records had gone, a caught-up group on a quiet partition would have shown lag for ever.

Only the last of these was built.

| Option | Why not |
| --- | --- |
| Readers report a count with each commit | A stopped group reports nothing, and its lag matters most. Kafka's clients report nothing at all |
| Read the log from the commit on | Exact, but each scrape of each node would read every backlog |
| [Summaries](kafka-partitions.md#140-what-the-log-holds-of-each-topic-and-partition) alone | Exact at 0 and for a quiet topic. Elsewhere they interpolate, and they know nothing of slots: a caught-up group whose members committed at different positions would show lag |
| Summaries, and a read of what they leave in doubt | Chosen |

The doubt is the run that the commit cuts, and for a group that shares its keys, the stretch between its slots' positions. In
`LagTest`, six exact counts on a log of 20,000 messages in 100 topics read fewer than 10,000 positions together.

A stopped group is read for only once. What is remembered is how many of the track's messages it has *passed*, which stays true
as the track grows and as its runs are joined. A running group has moved by the next question, so it is read for only if the doubt
is 2,048 positions or fewer. All such reading takes at most 1% of a node's time, because a page that is left open asks every second.

The node counts, not the client, since a monitoring token may watch a group without the right to read its topics.
`GroupInfo.lag()` keeps its meaning: Kafka's coordinators describe groups often, and should not ask every broker each time.

With `bench/point --nodes 5 --workload groups --rates 10000` on an overloaded machine, a scrape of 300 groups took 1.4 s, of the
3 s that it is allowed. Each description waits for a commit, so they now go 32 at a time and not 8. That was not timed again.

### The Kafka listener's reads

A search by time used two caches of what the listener had read, both lost at each restart. Runs carry a latest timestamp, so
`Timeline` went. `SearchCache` stays, so that a search through compressed batches, whose timestamps a broker does not see, can resume.

A scan now names the topics that are fetched. It reads unfiltered while those are more than half of the log, because a filtered read
then went through a feed, which copies every byte twice more. That threshold is reasoned, not measured.

## 308. The lag of a group with limited rights

**Problem.** A group that names no topics reads what its members may read, but its lag counted the whole log.

Its shard keeps only a hash of the rights. Storing the patterns would change joins and checkpoints, and leave existing groups wrong until they join
again. So the root looks up a user with that hash, and lists the topics that it may read. If there is none any more, the whole log is counted and
called an estimate. `SecurityTest.aGroupThatNamesNoTopics...` failed before, with a lag of 1 for 0.

## Rare cases, as of 0.6

A group that names no topics counts those that its last member could read, and a Kafka group on `__weft_log` those that its last committer could.

Lag and lost messages are upper bounds in these cases. The list writes such a loss as `<=90`.

- During an upgrade, or below messages that [the archive](../docs/archive.md#when-it-fails) has given up.
- A Weft group stands below the log's start, among messages that compaction has dropped.
- The group has [too many partitions](../docs/memory.md#the-budget), or it read with rights that no user has any more.
- Members that share the keys stand at different positions, and one has unread messages over 262,144 positions below the floor of [a single partition](../docs/retention.md#hidden-messages).

`lost` alone is an upper bound in these cases too:

- The trim was forced, or was made by an earlier release.
- A Weft group committed after the trim, or thousands of other groups have been trimmed since.
- The messages were in a [deleted topic](../docs/topics.md#deleting) that the root has forgotten.

If only the archive has a group's oldest unread message, or a partition's records around it were deleted, `behind_ms` and `oldest_unread` may be those of an earlier one. During an upgrade they are null.

A reset after a dropped topic covers only the topics that the next member takes back. After a group has gone from all topics to named ones, adding any topic counts as taking it back. A member whose rights change ends with `DENIED`, and so can one that opens just after the change.

The reset notes what is hidden in the group's topics and in up to 256 others, if it may read them. Of any further topic, that member passes over the hidden messages that were published before the reset.
Until a member joins, that adds up to 4 KiB to the group's [memory](../docs/memory.md), and about 300 bytes for each topic that hides messages.

A deleted group leaves nothing else behind, unless its fence was over 2^52 above its bucket's. Then it keeps that fence under its name, within the bucket's room.
