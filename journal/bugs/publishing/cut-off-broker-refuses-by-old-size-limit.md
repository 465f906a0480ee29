# A broker that was cut off refused messages by a size limit that had been raised

**Found by** an independent test of variants of the fixed bugs.

**How it showed.** One node was cut off from the others, and `batch.max.bytes` was raised. Of 40 clients that then sent 100 kB each, 15 to 26 were told that the message was lost for its size.

**Cause.** [The same as for `topics.max`](paused-broker-refuses-existing-topic.md): a lane refused by the last view that it had, however old.

**Fix.** `SizeLimit` refuses only within a second of the root's word that the limit is no higher. Otherwise the batch is answered `BUSY` while the root is asked, so it goes to another broker or waits.

**Test.** `RefusalTest.aBrokerThatIsCutOffRefusesNothingByALimitThatHasBeenRaised`.

**Cost.** The first oversized batch in each second waits for a question to the root. With no root it is lost at its timeout and not at once. A Kafka listener still checks by its own view, until it closes its connections after 5 s of being cut off.
