# A broker that restarted often never scrubbed its later copies

**Found by** a reading of the code.

**How it showed.** In the simulator, a broker that ran for 5 s at a time found no damage in the last quarter of its copies in 20 starts.

**Cause.** Every start began the round at the lowest id.

**Fix.** The first round begins at a random copy, and the next follows without a pause.

**Test.** `DiskErrorsTest.aBrokerThatRestartsOftenStillScrubsItsLaterCopies`. It first read its counter before each stop, and so missed damage that was found while the node was leaving. It now reads it afterwards, and still fails without the fix.

**Cost.** Such a broker reaches each copy by chance, and not within a fixed time.
