# A group was told of a trim from before it began

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** One of its topics lost its retention, and its next reader failed at position 0.

**Cause.** Marks were loaded only while the topics had floors or files, and the check for the log got only those of floors.

**Fix.** Both checks get the same [marks](../accepted-losses.md), which are always loaded.

**Test.** `AcceptedLossesTest.aGroupIsNotToldOfATrimFromBeforeItBegan`.
