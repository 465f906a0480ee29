# In an outage, messages were given up as little as 0.1 s into their 30 s

**Found by** an independent test of leads from reading the code.

**How it showed.** With ten messages a second and a cluster that was away for 32 s, 301 were lost at one moment, 289 of them
early.

**Cause.** The open batch gathered messages for the whole outage, and its timeout ran from the first.

**Fix.** A batch's timeout runs from its last message, or from the end of its linger if that is later. So that its first message
does not wait twice as long, a batch takes no more messages a thirty-second of the timeout after its linger.

**Test.** `FailedPublishTest.anOutageLosesOnlyTheMessagesThatHaveWaitedThatLong`.

**Cost.** One reading of the monotonic clock for each single message, not measured. A loss can be reported about 1 s later than
before. It needs a new client.
