# Compaction writes sections so large that a small node may refuse a reader of nine topics

**Fixed.** An independent test within the documented limits suspected it from the code.

**Cause.** A copy limited a section to half of a file, but a merge always allowed 8 MiB. A read holds one section of each topic, and gets 64 MiB on a small node.

**Fix.** `FileWriter` applies the one rule to both.

**Test.** `ArchiveFileTest.aMergeKeepsSectionsWithinHalfAFile` fails without it. The refusal itself was not staged.

**Cost.** A small node's compacted files take more requests to read.
