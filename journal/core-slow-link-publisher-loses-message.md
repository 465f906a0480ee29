# A publisher on a thin link resends until its message is lost

**Found by** an independent test of the core.

**How it showed.** One line of 1 MB behind 1 Mbit/s, which takes 8 s, was reported lost at the delivery timeout of 30 s. The report is true, but it blames a healthy broker.

**Cause.** Pings queue behind the batch, and the upload's progress counts for nothing. `Link` calls the broker down within 2 s, sends the batch again over the same
link, and closes the connection after 6 s.

**Open.** The sender cannot see the progress, since the bytes wait in its kernel. The likely fix is that a broker answers by itself while a frame is arriving, as it does
to a ping. That would help old clients too. It has not been built.

**Test.** `ThinLinkTest.aPublisherSendsOneOnlyOnce`, which is expected to fail. It shows the copies and not the loss, since they do not share the simulated link.

**Tried and failed.** A patience that grows with the batch's size was dropped on paper: it would slow every failover with large batches.
