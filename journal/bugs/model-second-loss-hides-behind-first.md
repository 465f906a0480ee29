# A reader that had accepted one recovery's loss was not told of a later one at lower positions

**Fixed.** [The simulation of all features](../product-simulation.md) found it with seed 6, after a change of timing.

**How it showed.** A recovery gave up a topic's positions 855 to 858, and a reader then began at 414. A second recovery gave up 414 to 673. The reader resumed from its bookmark, and passed them with no error.

**Cause.** The topic and the reader each kept only the highest end of any loss, and that had not changed.

**Fix.** Both keep one end for each recovery.

**Test.** `ArchiveLossTest.aReaderThatHasAcceptedOneLossIsToldOfALaterOneBelowIt`.
