# A publisher on a thin link resent until its message was lost

**Found by** an independent test of the core.

**How it showed.** One line of 1 MB behind 1 Mbit/s, which takes 8 s, was reported lost at the delivery timeout of 30 s. The report is true, but it blames a healthy broker.

**Cause.** Pings queue behind the batch, and the upload's progress counts for nothing. `Link` calls the broker down within 2 s, sends the batch again over the same
link, and closes the connection after 6 s.

**Fix.** The sender cannot see the progress, since the bytes wait in its kernel. So while a frame is arriving, and for up to a second after its last bytes, the broker says so every 10 ms.
That is a sign of life for clients of every release. A new client also sends no copy meanwhile, unless its earlier traffic has earned that hedge in full, or half of the delivery timeout is gone.

**Test.** `ThinLinkTest.aPublisherSendsOneOnlyOnce` and `butGoesThroughAnotherBrokerInTimeIfOnlyOneTrickles`. On real processes behind a proxy of 1 Mbit/s, the line is sent once and acknowledged in 10 s, and in 13 s with TLS.
Release 0.2 sends 3.7 MB and loses it. The same holds for 1.5 MB of short lines.

**Cost.** A link that is cut one way in the middle of a frame is noticed a second later. If only one broker's link is thin, a publisher with little traffic waits for it, for up to half of its timeout.

**Tried and failed.** A patience that grows with the batch's size was dropped on paper: it would slow every failover with large batches.
