# A client left a running broker when one link and its probe were both held up

**Fixed.** It cost a resend, and nothing was lost.

**How it showed.** A seeded simulation test, `BrokerChoiceTest.aBrokerThatIsHeardOnOtherConnectionsIsNotSilent`, failed after a shift of timing.

**Cause.** A broker whose answers were delayed on one connection was avoided, so the others fell idle. Those pinged it only once in its estimated delay, which had risen to 47 ms.
That left the probe's connection, which was delayed too, so the broker seemed silent for 25 ms.

**Fix.** While probes go unanswered, idle links do not wait that delay between pings.

**Test.** The same, unchanged.

**Cost.** Up to three more pings from each loop before a silent broker is left.
