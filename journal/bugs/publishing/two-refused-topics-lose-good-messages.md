# Two refused topics in one batch made its good messages time out

**Found by** an independent test of the fixes.

**How it showed.** At the quota of topics, good messages were reported lost at the delivery timeout. In the simulator, with links of 50 ms and one refused message in a hundred, 56,964 of 60,000 were.

**Cause.** Three things added up. Since [an earlier fix](refused-topics-take-good-messages.md), a second refusal cut a batch at every change of topic, also between good ones, which could make a part of each message.
A broker asks the root about the quota again every second, and answered `BUSY` meanwhile, which the publisher took for overload: it then sent only a few parts in a round trip. And all parts had the timeout of the whole.

**Fix.** A second refusal cuts only around the refused topic, and before each topic's first message. A broker says when `BUSY` is only a wait for the root, and the publisher then pauses without sending less far ahead.
The delivery timeout begins again whenever a part gets through, so no amount of cutting times a message out.

**Test.** `TopicQuotaTest.refusedTopicsCostNoGoodMessageItsTimeOnALongLink`. The case above now takes 4.8 s and loses nothing.

**Cost.** While parts get through, an outcome can come later than `deliveryTimeout`. With every second message of 120,000 refused and links of 50 ms, that is minutes. It needs a new client.

**Tried and failed.** With the new timeout and the new cuts alone, nothing was lost, but the case above took 14 minutes. Gathering all good messages in one part was dropped on paper: it changes `sequence()`.
