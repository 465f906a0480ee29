# With a few hundred topics, resets to the start used up the memory for groups

**Fixed.** Found by an independent test of other fixes. No release has it.

**How it showed.** With 300 topics on nodes of 512 MiB, 416 of 1,000 resets of new groups were refused.

**Cause.** A [pending reset](../pending-resets.md) stored a named offset for each of 256 other topics, also where nothing was gone. That was 75 KiB a group until a member joined.

**Fix.** A topic that has lost nothing, or just what the log has, takes a digest of five characters in one of two lists. Leaving such topics out would have let their later losses pass untold.

**Test.** `ResetMemoryTest`.

**Cost.** A group still takes up to 4 KiB more until a member joins, and a mark for each other topic that hides messages of its own, up to 256.
