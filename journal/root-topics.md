# Where are topics kept, and how does everyone learn of a change in time?

**The problem.** The root listed names. Partitions and size limits were offsets of a group that the Kafka listeners owned, with a lease, a
two-step deletion, a registrar that told the summaries, and guesses for topics that had no entry: 558 lines in the listener, and 205
in two handlers. Nothing said at which position a change took effect, so partitions could not be added, and a topic had none until Kafka's clients
used it. The topic index needs a table that is a function of the log. All options below were reasoned about, and only the chosen ones were built.

## How the table is followed

| Option | Cost | Verdict |
| --- | --- | --- |
| In the view | Every node holds it, and a whole view must fit one frame. 100,000 long names are 30 MB | No |
| A root barrier for each step of an indexer | A round trip on every Kafka produce | No |
| The table's version in each epoch | A new format of epochs, 8 bytes each | Works, but the next is free |
| **An empty epoch after each change** | One barrier for each change and indexer. Empty epochs already mark new generations | Chosen |

## A topic's id

The design had the root number topics. A lane can be stale, so a batch could carry the number of a deleted topic. The listener, which sees names,
would then read a record that the indexer had not counted. A hash of the name needs no lookup and is never stale. With 32 bits, 10,000 topics
have a 1% chance of a collision, and an upgrade cannot refuse a name, so it has 64.

## Deletion

Deleting cannot wait until no message is on its way, since a shard may hold a batch for as long as its gap lasts. My first plan gave a deleted topic a new
span of one partition. That put a late Kafka batch in another partition than its answer named. Now a deletion changes nothing about counting, and a late message
revives the topic. Only a topic that is created again with other partitions can misplace a batch, which then gets an error.

**Left.** A name that is used again gets a new `created`, at which indexers drop the earlier counts. A group from before then shows a wrong `lost`
("at most 1" for 96), and one that had read everything is treated as having lost something. Keeping the whole topic's counts by slot across
a creation would mend Weft's groups, since they do not depend on partitions. Kafka's would need each old partition's last offset.

## A wrong guess: adding partitions moves no record

A history of counts by position keeps stored records in place. It does not cover a batch that is on its way: the listener chose its routing numbers
by the old count, and it is placed by the new one. The model of Kafka's offsets showed that in two seeds of four.

| Option | Verdict |
| --- | --- |
| Grow in two steps, and wait out the listeners' lease | A batch can be late by any time, so some would still be misplaced, after a failure |
| Pin every record, as 0.3 pinned a few | Exact. But `routing()` modulo the partitions would no longer be the partition, which 0.3's manual promises |
| **Pin every record, and choose the free top bits so that the remainder holds** | Chosen. It costs up to 3 bytes a record |

No number satisfies both of 0.3's promises in a client that knows it for a pin, since the key fixes the low eight bits. That was first left as a warning.
Now a pin with top bits has a padding of three bytes in place of four. 0.3 does not take that for a pin, and goes by the remainder, which is right.
Where the top bits cannot make the remainder hold, as for some of over 2,048 partitions or for a key of 16 KiB, `routing()` misses and `partitioning` is still right.

## During an upgrade

A listener of 0.3 lets `CreateTopics` choose the partitions of any topic that has no entry in `__weft_partitions`. At first a new listener stored none, so a topic
that it had served could be partitioned anew, and the changelog warned of that. It now stores the entry of every listed topic before it uses it.

## Telling a reader

To say "trimmed" exactly, a floor would have to be the position of the last lost message, for every share of keys. But hidden messages are still in the
log. So a reader just reads, and throws when it meets one. A reader that lost nothing is never told, and any position can be a floor.

## Age

The epochs' time of day needed no state, but a cluster that was off over a weekend would hide everything at its start. The log's own retention
had that bug. Its clock stands still without a log-wide `retention.time`, and its marks are spaced for one period, so topics have their own. With marks that thin out with
age, 20,000 ticks leave fewer than 800, and a message is late by a 64th at most.

## A lane's first batch of a topic

It is stored at once, and its descriptor waits for the root's commit. That commit overlaps the batch's sync. See
[overtaken-topic-passes-quota](bugs/publishing/overtaken-topic-passes-quota.md) for the two designs before it.

## Kafka's health checks

Metadata lists one replica, and `min.insync.replicas` was shown as f+1, so monitors flagged every partition. Listing f+1 replicas fails where a cluster has
fewer listeners than that. The setting is now shown as 1, and still accepted up to f+1.

## Rare cases, as of 0.6

A Kafka producer may choose its partition before partitions are added, and its record be ordered afterwards. So such a record names its partition outright, and does not rely on a remainder.

Until a deletion is settled, its name is not used again. Changes of it are told to try again, and brokers hold its batches back. If the topic was deleted as empty, a batch brings it back at once. The leader does not wait for a batch that a shard holds behind a gap, since the missing batch may be among those held back. Its broker names its topics instead, and they are brought back.

The root drops settled records, oldest first, when room runs out, and only those with no message in the log. One bit under a hash of the name remains, so that the name's offsets never start from 0 again.
A conditional name remains in full.

Before format 4 the root listed only names, and the group `__weft_partitions` held partitions and size limits.
At the first start on this release, the leader moves that group's contents into the root with one command. Until then, nodes build their records from those two.

A node's registration of a topic names its view's version, and creates no topic that was deleted after that. A client's own late request to use a topic does, just as its late message would.
