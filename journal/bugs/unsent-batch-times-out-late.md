# A batch that never left is reported lost up to 2 ms after its timeout

**Fixed.** `PublisherTest.aBatchThatWaitsForAReopenIsNotLostBeforeItsDeliveryTimeout` failed after an unrelated change of timing, and shows it.

**Cause.** Publishers' timers are rounded up by as much as 2.1 ms, so that they can share one. The test allows 1 ms, and had passed by chance.

**Fix.** That deadline's timer rings one rounding early, and is set again for the short rest.

**Cost.** One more timer for such a batch.
