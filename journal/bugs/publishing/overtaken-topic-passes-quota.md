# A topic beyond `topics.max` can take a message while others use up the quota

**Found by** a review of the promises, in the simulator.

**How it showed.** With `topics.max=1000`, one lane's question to the root got no answer while other lanes met 4,000 new topics. 1,001 topics took a message.

**Cause.** A lane lets [a few new topics go ahead](../reading/deletion-races.md) of the root's answer while less than half of the quota is used. Nothing holds a place for them, so
the other half can be taken first. From reading, the same holds for a message that is on its way while its topic is deleted and another takes the place.
The message is stored and can be read by its topic's name, but the topic is not listed.

**Tried and failed.** [No topic goes ahead](../../alternatives/new-topics-always-wait.patch), and its batch is sent back until the root has answered. The test passes. But every
topic's first batch on every lane is then sent twice, also after a failover, and clients of 0.2 and 0.1 take that for overload. Six cases of `BrokerChoiceTest` failed, five of them
on resends in a healthy cluster, and so did one of `SlowSourceTest`.

**Fix.** The batch is stored at once, and only its descriptor waits for the root's answer. That needs no resend, and `BrokerChoiceTest` and `SlowSourceTest` pass unchanged.

**Left.** A message that is on its way while its topic is deleted [brings the topic back](../../root-topics.md#deletion), even beyond the quota. It is listed.

**Test.** `TopicQuotaTest.norDoesOneWhoseLaneIsOvertaken`.
