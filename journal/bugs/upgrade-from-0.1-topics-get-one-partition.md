# An upgrade from 0.1 gave topics one partition, though `kafka.partitions` was 4

**Fixed.** An independent test of upgrades found it.

**How it showed.** Only one of four nodes was a Kafka listener, and only its file had `kafka.partitions=4`. The voters were upgraded and started first. A topic that no Kafka client had seen then had one partition, while `weft admin settings` showed 4.

**Cause.** The leader had the root adopt the old topics at once. The cluster had no value for the key yet, so the leader took the default from its own file, which has no say. Topics created before the listener started got the default too.

**Fix.** The leader admits `AdoptTopics` only with the value in force, and not while a cluster with listeners has none. Topics that get their first message meanwhile are adopted with the rest. An admin's value, or removing the absent listeners, ends the wait. What the command does is unchanged, so old root logs replay as before. Topics that 0.4 has adopted stay as they are.

**An option that lost.** Taking the first listener's value waits less, but is wrong for good if a later file has a larger one.

**Test.** `PartitionsAfterUpgradeTest`. Two of its three cases failed before.

**Cost.** While a listener is absent from an upgrade from 0.1, topics cannot be changed, and the topic index, for which trims wait, is not built. Until then a node shows its own file's number for a topic that no Kafka client used under 0.1.
