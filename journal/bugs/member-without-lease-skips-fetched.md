# A member whose lease has lapsed is told to go on beyond messages that it has not been given

**Fixed.** Found by looking for [HTTP's mistake](http-410-skips-kept-when-floor-rises.md) in the Java client, and shown in the simulator.

**How it showed.** A member had taken one message of an answer from the archive, and its next request had met another topic's loss. The cluster stood still for longer than the session timeout.
The next poll threw, and `seek(e.start())` passed 149 kept messages. If the group had dropped the member, it went back to its commit and skipped nothing.

**Cause.** A poll without a lease delivers nothing, but it still threw the loss. That lay beyond the rest of the answer.

**Fix.** A loss waits for the lease, as messages do.

**Test.** `RisingFloorsTest.aMemberWhoseLeaseHasLapsedIsToldOnlyAfterWhatItHasFetched` fails without the fix.

**Cost.** A member hears of a loss only while it hears from its group.
