# How does a cluster go on after a loss beyond f?

## 130. Binding clients to a history

**Problem.** A publisher outlived its cluster, which was deleted and created again on the same ports. Identities counted from 1 in
every cluster, so its next batch passed for that of a new publisher with the same identity. The new one's own batch was then taken
for a repeat, and acknowledged with the other's position. Readers and groups went on at their positions in the other log. A
recovery of the root could do the same.

| Option | Why not |
| --- | --- |
| Clients greet with the cluster's id | A recovery keeps the id, and so does a cluster that is created again from the same files. Old clients send none |
| Check the history in the reply to `Describe` | Brokers, index servers and replicas are reached without asking again |
| Only the client checks the `WELCOME` | Requests are pipelined behind the `HELLO`, so a commit or a trim would already have taken effect |
| Both sides check in the handshake, and identities differ between histories | Chosen. The second half protects old clients |

**Identities.** A serial has 37 bits. Starting from the time of day fails when a cluster opens publishers faster than the clock
runs, or the clock is wrong. A random start in 2^35 gives an old publisher a chance of about one in 2^35 for each identity that its
slot has meanwhile. Within one cluster serials must rise, since a name's fence compares them, so a recovery adds 2^26 to 2^27.
That leaves room for about a thousand recoveries.

**When a client gives up.** Ending at the first node of another history was the first plan. But an address can pass to another
cluster while the client's own is well, and a node can lag behind a recovery. So a client asks the other nodes for 1.5 s first.
That also spared us an order among histories.

**Nodes that outlive a recovery.** The old check compared versions of the view, and missed a node that had only seen more epochs.
Emptying every cache in place would have tied each later cache to this rule, so such a node stops. That alone never ends for a voter:
it stops, the root waits again, and the next recovery stops the other. So `recover` asks for such voters to be restarted first.

**Further faults found.** Segment ids were given out again after a recovery, so a broker that came back late could hold other bytes
under a live id. They are now skipped. `accept.root.loss` rolled the log back without a new history, and now begins one.

**Kafka's clients** hold two ids that the listener chose, and both now tell the history. A producer's id has its serial, so one from before
a recovery is fenced; until then its retry could be told an offset that had been given up. A member's id names the history. An error in a
heartbeat would not do, since Java's client only logs it, so the member is asked to join again and fails there. Leader epochs would reach
consumers with no group too, but they make a client seek and carry on, and kafkajs has none. They were not built.

**Not covered.** Readers of release 0.1, and Kafka's consumers that have no group, cannot be told. A cluster whose disks are all rolled back together
cannot know.

**Cost.** 16 bytes in each handshake, one comparison for a descriptor, and one more call for a frame in the client.

`HistoryTest` stages both endings in the simulator. With real processes, a client of 2a076a4 against the new nodes ended with an
unknown outcome, and the log held only the new publisher's lines.

## 131. Going on after lost segments

**Problem.** When a segment lost all its copies the log stopped, and the advice was to trim past it. That deleted all that could
still be read. If checkpoints or epochs were among the lost, which is likely since they share the same disks, the log stayed
stopped anyway. A file copy of a running cluster restored to that same state.

| How to give up positions | Why not |
| --- | --- |
| Trim to the last lost one, or cut the log at the first | A pair of brokers holds batches from all over the log, so either gives up nearly everything |
| List the lost ranges in the root | One segment of small batches makes hundreds of thousands |
| Write the epoch log again, with holes | It doubles the index on disks that may be full, and every cache of it must be dropped |
| List the lost segments in the view, and make the holes when a slice is opened | Chosen. It costs 12 bytes a segment, and one comparison for a slice |

Readers pass over holes, as filtered ones pass over other topics. Failing at each would leave no group able to run, and nobody reads
the new history without having connected to it afresh.

**What is kept**, and what each part is for:

| Source | Without it |
| --- | --- |
| The undamaged start of a lost segment | A copy that is a second short loses up to 64 MiB, which for a quiet cluster is its whole log |
| A standby's memory, and index servers' recent epochs | Losing two brokers' disks loses groups and positions that the running nodes still know |
| Older checkpoints, which now say what they are | A bucket whose last checkpoint was cut off is emptied, once the log has been trimmed |
| A scan for blocks | One lost page loses hours of epochs whose blocks are whole |

Records after a damaged one in the last copy are given up too. Keeping them needs a repair that can write around a hole.

**A bucket stops at its first lost slice.** Later records assume the lost ones, so applying them could give a name a count that is
wrong in either direction. An earlier state only repeats messages. Deleting such names would repeat all of them.

**Wrong guesses.**

- Waiting for live shards to write fresh checkpoints. While the log is stopped, a slice with messages is refused and all later ones
  wait behind it, so a shard under load never does.
- Trusting the catalog's count of lost segments. An inventory waits for segments to close, those wait for every shard, and a shard
  may wait for a lost checkpoint. A silent shard now gets a new generation, which counts as its confirmation.

`LossRecoveryTest` holds each recovery to its plan, position by position, before and after a power cut.
It found that a node went on retrying a client's request to a shard across the recovery, which brought back a group that the plan had
called lost. A request now ends with its history. A run with Kafka's consumers found that the listener took positions to be dense.

## 132. Backing up a running cluster

**Problem.** No page covered backup, and the obvious one, `cp -a` of the data folders, restored to a stopped log: the root's copy
referred to bytes that the segments' copies lacked.

| Option | Why not |
| --- | --- |
| Copy files in a documented order, the root first | Segment files are renamed and reused while they are copied. It takes f+1 times the space, and ties backups to the disk layout |
| Read the log, and publish it again to restore | Positions after a trim, times of ordering, and names' counts are not kept |
| Have the root hold deletion during a backup | A slow or dead backup fills the disks |
| The root's snapshot, then the bytes that it refers to, over the network | Chosen. Ordered bytes never change, so it needs no lock, and a later run copies only what is new |

Without a hold, retention can delete a segment first. The backup then takes a later snapshot and copies the difference. With four
segments at once, that did not end within 20 rounds in `BackupTest`'s hardest case: 16 KiB segments, 3 s of retention, and 80 ms to the
cluster. It copies 16 at once.

**A restore must not find the cluster that it came from.** The snapshot names every node's address, and a new leader tells those that
it leads. So the restored log's first entry forgets them, and its voters have none. It starts in the next era, which begins a new
history with no further step.

## 307. A recovery of voters during an upgrade

**Problem.** Nodes of release 0.1 cannot store a history, so such a recovery began none, though the command said that it did.

| Option | Verdict |
| --- | --- |
| Refuse | A cluster without a root cannot end its upgrade, so it would be stranded |
| Begin a history at the upgrade's end if the log was ever recovered | It would end all clients in the rolling upgrade of a cluster that 0.1 recovered long ago |
| The same, only if this release recovered it | Chosen |

The one thing that both releases store is the term. Release 0.1 counts eras up from 0, and this one jumps to 64 or more. Until the upgrade
ends, clients are as unprotected as under 0.1, and the command says so. Kafka's consumers are told of no truncation, since the position of the
recovery was not stored. `FormatsTest.aRecoveryDuringAnUpgrade...` failed before.

## 310. Telling readers of release 0.1 of a new history

**Problem.** A reader of 0.1 names no history. After its cluster was replaced, restored or recovered, it waited until the new log reached
its position and went on there. A member of a group was told that it was fenced, joined again, and got other messages at positions that
it had seen.

**What such a reader sends.** Only a value that a server chose, and that the reader repeats, can carry a history.

| It sends | Chosen by | Use |
| --- | --- | --- |
| `HELLO` | It alone. The address that it dialed is not in it | None |
| `PlanRead`, every 3 s | It draws the number. The first and a repeat are the same bytes | None |
| `FollowEntries`, `OpenPull`: a position | The log | One past the end cannot be of this history. **Built** |
| `KeepMember`, `CommitSlots`: a generation | The server | Its upper half now carries 31 bits of the history. **Built** |
| `OpenPull`: the end of a stripe | The plan's stripe size | See below |

Both checks answer `DENIED`, the one code at which that reader stops and shows the message. Pulls of whole stripes lie ahead of the log
in any history, so only a pull of the rest of a stripe is judged, which misses a reader that stands exactly on a stripe's edge.

**Why the rest cannot be done.** Take a reader with no group, at position p of a cluster of 0.1, that is paused until the new log has
passed p. It wakes, asks for a plan, and follows from p. Now take a new program that opens a reader at p in the new cluster. It asks
for the bounds, asks for a plan, and follows from p. The bounds are asked on a connection that the whole client shares, and a program may
ask for them at any time. So there are two runs in which the servers receive the same bytes, and one must be served. The old
cluster cannot have prepared the reader, since it ran 0.1.

| Option for the rest | Why not |
| --- | --- |
| Refuse all readers of 0.1 in a history that 0.1 did not begin | Complete, but no program of 0.1 could read a new cluster |
| Give each history a huge stripe size of its own, which the end of every pull then repeats | It needs the old cluster to run this release, fails for a reader with an end, and sends each reader's whole log through one cache |
| Begin a new history at a position far ahead | Positions are dense from 0 |

`HistoryTest.readersThatNameNoHistoryFailWithTheCause` stages both checks.

## 311. A trim that restarts a stopped log

**Problem.** The first release advised a trim after a loss beyond f, so a trim at the end of a stopped log must restart it. It did so by
a recovery that nobody had confirmed. With the checkpoints gone, that emptied buckets: a name then resumed from 0 and repeated its
messages, and a group that starts at the end skipped some.

| Option | Why not |
| --- | --- |
| Always ask for `--accept-data-loss` | Breaks the advice of the first release, also where there never was a group or a name |
| Go on if the plan lists no group and no name | With every disk gone the plan lists none, since no record of them is left |
| Have the root remember which buckets ever had one | A command on the way of every first join and open, and no answer for data of 0.1 |
| **Refuse if the plan lists any. Otherwise go on, and refuse the groups and names of damaged buckets until the loss is confirmed** | Chosen. No client acts on a lost state that the operator has not been shown |

It costs one fact in the view, and one search of an empty array for a request about a group. What stays: a disk that is brought back
after the trim no longer restores those buckets.

The root's log line no longer advises a recovery. It cannot tell a lost copy from one that waits in a journal, which `weft status` can.

Relays kept delivering given-up messages from their caches, so two readers could see different logs
(`LossRecoveryTest.relaysDeliverNothingThatWasGivenUp` failed). A cache is now emptied at a recovery. It refills the positions from before
it from the brokers, since another relay may not have heard yet.

## What each recovery keeps, as of 0.6

| Lost | Kept | Given up |
| --- | --- | --- |
| Batches | Each segment's records up to the first that no broker has, and what [the archive](../docs/recovery.md#the-archive) has | The positions of the rest |
| Part of the epoch log | What a running node remembers, and blocks whose page alone is lost | The other positions in that part. Groups and names go back to before it, unless a running sequencer or a later checkpoint has them |
| A checkpoint | The bucket, from its owner or standby, an older checkpoint or the start of the log, with all slices since | If the log has been trimmed since then, or its first epochs are gone, as after release 0.1 or 0.2 or 16 MiB of commits before the first message, the bucket goes back to that checkpoint, or is emptied |

A name's count can go back further than its first lost message if the epoch log is damaged too, or after an earlier recovery. Names with a `term` need not accept repeats.
`--json` lists up to 300,000 ranges of positions, and 30,000 groups and as many names. The root's leader holds all buckets in memory meanwhile.
If a trim restarts the log and buckets have lost records, their groups and names are refused, and the cluster is not ready, until `recover` confirms that loss. A disk that comes back after the trim no longer helps them.

In the archive, beside [the usual cases](losses-as-ranges.md):

| Lost | What the recovery does |
| --- | --- |
| A page of the list of files | It finds the files by their names, up to 20,000. Those that release 0.4 wrote are lost, and the plan names their ranges |
| Other batches, or a part of the epoch log | Messages that topics have in their files go back into the log at their positions, in up to 524,288 batches. That needs room on f+1 brokers. The rest is given up, and a compacted topic then also lacks the values from below the log's start that it had replaced |

Messages that go back into the log are compressed with zstd, so their readers need its library. They count for `retention.bytes`.
If their batches mixed topics, they can take as much room as uncompressed. The plan states the bytes. `retention.bytes` leaves them out once no node runs 0.5, but a full disk still trims the log.

When the root has gone back to an old log:

| From before the old log's end | What becomes of it |
| --- | --- |
| Messages that have been trimmed since | They are lost, unless the archive has them |
| Files of the archive that have been replaced since | Their replacements are taken. A compacted topic lacks the values that forgotten messages had replaced. The archive waits for this recovery |
| Groups and names, if the log was never trimmed | They are as they were at that end |
| Groups, otherwise | They come from the brokers' latest checkpoints, with the later changes. Positions and Kafka's offsets beyond that end go back to it. If later messages are given up, a group with named offsets of a program's own is lost |
| Names, otherwise | They come from the same checkpoints. If later messages are given up, a name goes back to its count at that end. If the name is older than what has been trimmed since, or there was a recovery before, it can go back as far as 0, and so repeat messages. The plan lists its count |

Groups and names are lost if no running broker has those checkpoints, or if the old log is from before another recovery or the end of an upgrade.

Latest and old disks of voters are never mixed, and nor are those of two clusters: the voter that meets a leader or a majority of the other kind stops, and its log is as it was. No recovery begins while both sides run.

Folders that releases 0.1 and 0.2 wrote get their mark at their first start with this release, so less is known of them:

- Such a folder of segments is first compared with other brokers' copies. It passes unchecked if none of those can be had within a second.
- If it has segments that the root does not know, it stops the log as a rollback only if its messages match another broker's. Otherwise only its own node stops.
- Two clusters that 0.1 created with one `cluster.id` are not told apart once marked, nor are two restores that 0.2 made of one cluster.

A Kafka consumer's offset of another cluster, or of a history that began after the restored backup was made, goes back to 0. A commit of such an offset fails with `OFFSET_OUT_OF_RANGE`. Epochs follow the time of day. A consumer that comes from a younger history than the cluster's may instead fail with
`INCONSISTENT_CLUSTER_ID`. Start it again.

## Proofs of a rollback, as of 0.6

| The root has forgotten | The proof |
| --- | --- |
| A segment | A broker has a copy with an id that the root never gave out |
| A second or more of messages | The leader changes the view each second in which anything was ordered, and brokers note that view on their disks |
| Less than that | A running broker has passed on a position beyond the point at which the present leader began |
| An election | A node has a view from a leader that is not in the root's list of its leaders |

Leaders are numbered by the time of day, or by random steps while the clock is behind, so that the two timelines do not repeat each other's numbers.

Two recoveries of one cluster that never heard of each other have the same origin. So voters also compare their logs' lines of histories, and trust Raft's terms only if one log descends from the other.
