# kafkajs loses sent records until it has fetched metadata after an upgrade

**Found by** an independent test of the fixes.

**How it showed.** 15 s after an upgrade from 0.2 had ended, nine default producers sent to six partitions. Every `send()` resolved, and 6 of 54 records were not in the log. Under load, more
were lost at each restart during the upgrade.

**Cause.** Their metadata still named several leaders, and one of those refused its part. The next metadata names [one home](clients-kafkajs-send-loses-records.md) for all partitions,
and kafkajs sends nothing more to a broker that has answered.

**Open.** No fix has been built. The home could refuse a client's batches until that client has had the new metadata, or any listener could take kafkajs's batches. Nodes of 0.2 cannot do either.

**Test.** `KafkaJsTest.aSendThatGoesToEarlierLeadersIsStoredWhole`, which is expected to fail. It shows the refusal, and not the client.
