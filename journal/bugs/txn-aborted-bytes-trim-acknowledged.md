# Aborting a large transaction had retention delete acknowledged messages

**Fixed in 0.7.** Found by an independent test of transactions, with no fault.

**How it showed.** Under `retention.bytes=64MiB`, a transaction stored 300 MB beside a trickle of plain messages, and was aborted. Over 80% of the acknowledged messages were trimmed, though all of them took 500 KiB.

**Cause.** One plain batch kept a segment, and the catalog counted its whole length.

**Fix.** Only bytes that got a position count, and brokers thin out the others. [The design](../dead-bytes.md) has the options.

**Test.** `DeadBytesTest.anAbortTrimsNothing`, and the product simulation's seeds from 64000.

**Cost.** Format 7, and what the design lists.
