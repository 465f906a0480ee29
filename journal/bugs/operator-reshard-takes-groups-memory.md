# After a reshard, every commit of a wide Kafka group fails, though the memory for groups is nearly empty

**Fixed.** An independent test of the operator's tools found it.

After `weft admin reshard 256`, the cluster's only group could not add its 1,000th offset. It took 0.3 MB of a share of 61 MiB.

**Cause.** A shard had only its buckets' fraction of the share, and a group lies in one bucket.

**Fix.** A shard may pass its fraction while all groups on its node take less than an eighth of the share.

**What failed.** Refusing all growth once the node's share was spent also refused shards that were gathered on the leader, and about to be spread. `GatheredShardsTest` showed that.

**Test.** `WideGroupTest.itGrowsBeyondItsShardsPartOfTheMemoryWhileLittleOfThatIsInUse`.

**Cost.** A node that takes over such shards can pass its share by up to an eighth for each node that they come from.
