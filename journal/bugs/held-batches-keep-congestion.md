# After a burst, a quiet publisher waited for seconds at one flooded broker

**Fixed.** Found when a change of timing made `OverloadTest.aBurstIsUploadedOnceAndAQuietPublisherGetsThrough` take 4,570 ms at 5f3d248d. Times are simulated.

**Cause.** The burst made the way to all brokers slow, so the client took its own link for congested, and had seconds of patience. Only an answer that settled a batch could end that.
But its first batch lay at a broker that stayed flooded, so all later ones were held. The other two brokers answered within milliseconds, and that did not count.

**Fix.** The answer that a batch is held is a sample of the way too. The same seed at the same commit then took 1,495 ms.

**Test.** `BrokerChoiceTest.batchesThatAreHeldBehindAMissingOneShowThatACongestionHasEnded`, which took 2.8 s.
