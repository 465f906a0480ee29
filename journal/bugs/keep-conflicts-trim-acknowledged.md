# Conditional publishes that conflicted had retention delete acknowledged messages

**Fixed in 0.7.** Found by an independent test of what is kept, with no fault. 0.5 had it too.

**How it showed.** Twenty calls competed for each of 300 keys, under `retention.bytes=32MiB`. The log's messages took 6 MiB, and over half of another topic's were trimmed.

**Cause.** A conditional batch is stored before its shard decides, and the catalog counted a segment's whole length.

**Fix.** Only bytes that got a position count, and brokers thin out the others. [The design](../dead-bytes.md) has the options.

**Test.** `DeadBytesTest.conflictsTrimNothingAndAreThinnedOut` and `conflictsOfSeveralDisksDoNotFillThem`, and the product simulation's seeds from 64000.

**Cost.** Format 7, and what the design lists.
