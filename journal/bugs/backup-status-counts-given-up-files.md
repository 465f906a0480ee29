# The status goes on counting archive files that a recovery has dropped

**Fixed.** A lost file's size is taken off its topic's.

Found by an independent test of backup and recovery. A topic with no message left still counted 538,000 bytes.

**Cause.** Only tidying corrected the count, and a loss did not make that due.

**Fix.** The record of a loss has the size.

**Test.** `ArchiveLossTest.theStatusDoesNotCountFilesThatWereGivenUp`.

**Cost and limits.** Files below a lost page of the manifest still count. They do still take their space.
