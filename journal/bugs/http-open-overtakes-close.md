# An open over HTTP that its client had given up fenced a later one, which had overtaken the close

**Found by** `NamedPublishersTest.anOpenThatItsClientHasGivenUpFencesNoLaterOne`, once its seed had shifted.

**How it showed.** A client gave up an open at a paused node, and opened the name at another. The first node woke, and the new session got 409.

**Cause.** A node replaces an identity only if its client still waits after the identity has been seen. But the close took 5 ms to arrive, and each open took 1.5 ms.
The woken node saw the new identity while the connection still looked open.

**Fix.** Between seeing an identity and asking whether its client still waits, a node lets 20 ms pass. An open of a name without an identity does not wait.

**Not chosen.** Refusing opens just after a pause, as Kafka's listener does, needs a timer on every HTTP loop, and misses a request that the network held up.

**Test.** That one, and `norDoesOneWhoseCloseIsOvertakenByTheLaterOpen`, which tries 20 timings.

**Cost.** Opening a name again over HTTP takes 20 ms more. No wait covers a close that is lost, or held up for longer. Only an `Idempotency-Key` keeps an open from fencing its own repeat then, as the manual says.
