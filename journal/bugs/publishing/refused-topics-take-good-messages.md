# Messages that were refused for their topics took the publisher's good ones with them

**Found by** an independent test of the core.

**How it showed.** At the quota, a publisher alternated an existing topic with ever new ones. Three quarters of the good messages
timed out.

**Cause.** A refusal names one topic, and the client cut out only that. So each refused topic cost two round trips and a copy, one
after another.

**Fix.** A part that is refused for a second topic is cut at every change of topic. The brokers then judge all the pieces at once.
The same holds for missing rights.

**Test.** `TopicQuotaTest.thousandsOfRefusedTopicsTakeNoGoodMessageWithThem`.

**Cost.** Such a batch becomes many small ones. It needs a new client.
