# A topic's deletion blocked the commit that it waited for

**Fixed in 0.7.** Found by an independent test of transactions.

**How it showed.** A transaction that published once more to a topic after its deletion blocked for 5 s in `commit`, and was aborted.

**Cause.** The broker held the batch until the deletion was settled, and the deletion waited for the transaction.

**Fix.** If a deletion waits for a transaction while a message waits for the topic, the leader brings the topic back at once. That message would have created it again anyway. The shards then abort nothing for it.

**Test.** `PinnedSegmentsTest.aTransactionThatGoesOnPublishingToADeletedTopicIsNotHeldUp`, and `AbortedProducersTest.aProducerThatAsksForTheDeletedTopicAgainBringsItBack`.

**Cost.** Such a topic has its old settings, as after any message that races a deletion. Its old messages stay hidden.
