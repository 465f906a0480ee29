# After `seek(e.start())`, a reader silently skips messages that are removed after the seek

**Fixed.** [The simulation of all features](../product-simulation.md) found it with seed 44. A group sought past a deleted topic's messages during a fault, a trim took another topic's 400 ms later, and the group was never told.

**Cause.** The seek asked the cluster what was gone, in the background, and accepted the answer. A reader that is cut off gets that answer any time later.

**Fix.** The seek accepts what the reader knew when it was told: its floors, and the bounds with which the read failed.

**Test.** `LaterLossesTest.aSeekPastALossAcceptsNothingThatGoesWhileTheReaderIsCutOff`.

**Cost.** A loss that the reader had not heard of at the first exception gives a second one.
