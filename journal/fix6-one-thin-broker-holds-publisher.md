# A thin link to one broker holds a publisher for 15 s, and two lost its messages

**Found by** an independent test of the fixes.

**How it showed.** With one message of 500 KB a second, a path of 20 KB/s to one of three brokers stalled the publisher for 15.5 s. With two such paths of five, 13 of 40 messages were
reported lost. Before [the fix for a publisher's own thin link](core-slow-link-publisher-loses-message.md), the longest wait was 0.3 s.

**Cause.** A batch that is still arriving is not sent elsewhere for half of `deliveryTimeout`, and that counted from each send.

**Fix, in part.** Only a batch's first send waits, so a second thin path no longer uses up its time. This was tested in the simulator only.

**Open.** The first wait. The publisher could leave at once if another broker has taken as much quickly, which shows that the thin link is not its own.

**Test.** `ThinLinkTest.butGoesThroughAnotherBrokerInTimeIfOnlySomeTrickle`. `ThinLinkTest.andDoesNotWaitLongForThat` is expected to fail.

**Cost.** On its own thin link, a batch that has had to be sent again is resent as readily as in release 0.2.
