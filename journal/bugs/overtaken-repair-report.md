# A repaired copy whose report was lost was made twice, and passed for an original

**Fixed.** Found when a change of timing made a seeded test fail.

**Cause.** A node's report can be lost, and the catalog refuses one that a later one has overtaken. The repair then failed although its copy was whole, and another broker made it again.
The first broker later offered its copy as one that it had always had. So it displaced the stand-in, and the broker that had been away could not take its place back. No data was at risk.

**Fix.** The repair reports again, up to three times, while it still holds its claim on the segment and the node has the same incarnation.

**Test.** `KeepingTest.aBrokerThatWasReplacedTakesItsCopiesBackAndTheOthersDeleteTheirs`.
