# The dispatch example took no event after an outage of a minute

**Found by** an independent test of the clients.

**How it showed.** After one unknown outcome, every `submit` and `snapshot` failed for good.

**Cause.** A publisher ends at an unknown outcome, and the example opened one for life.

**Fix.** Its `Sender` opens another at the next use.

**Test.** `OutageTest` in the examples.

**Cost.** The test takes a minute.
