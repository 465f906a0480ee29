# 303. Deleting a topic that Kafka's clients have used

**Problem.** Its entry in `__weft_partitions` could never change, which let listeners cache it for good. So 10,000 short-lived topics
used up the limit for ever, and their partitions' summaries stayed too.

**What can go wrong if the entry just goes.** A record that arrives after the check for emptiness was acknowledged in partition 1 of 3.
If the name then comes back with one partition, a group that had read further in partition 0 skips that record. And a listener that kept the old
number sorts new records into the wrong partitions.

| Option | Verdict |
| --- | --- |
| Keep the entry, and only stop counting it | It still fills the group's bucket |
| Move the table into the root | It needs a migration, and listeners' caches go stale just the same |
| Tell listeners through the view | Nothing bounds how late a view is |
| A lease on the cache, and two steps | Chosen |

The first step marks the entry, and the second removes it 6 s later if the topic is still empty and still has that mark. Listeners renew a
5 s lease each second by asking for the group's fence. Whoever needs a marked topic takes the mark off, with the old number.
The cost is that Kafka's requests wait if that one shard is away for more than 4 s.

Old offsets stay valid, since positions only rise. Whether their consumers lost something is kept in 1,024 numbers, by a hash of the name,
and is told as in entry 301.

**Found on the way.** A tally that was under way during a deletion would have named partitions that no longer exist, in a command of the root.
A deleted Kafka group left a fence for good: 30 more groups in one bucket took 3,420 more bytes on three nodes, and now none. A topic whose entry a recovery gave up got the
default number of partitions, and now gets that of its summaries.
