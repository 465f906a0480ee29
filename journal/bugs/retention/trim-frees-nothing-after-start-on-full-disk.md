# A broker that started on a full disk could free nothing

**Found by** an independent test of storage.

**How it showed.** A copy's final name needed a new block of the folder. The inventory failed on it for ever, and a trim of the whole log freed nothing.

**Cause.** One failed rename failed a whole page of the inventory, and deleting also began with a rename.

**Fix.** A copy that cannot be renamed counts under its old name, by which a start finds it too. A file that cannot be renamed for reuse is deleted.

**Test.** `DiskErrorsTest.aBrokerThatCanRenameNothingCountsItsCopiesAndFreesWhatIsTrimmed`.

**Cost.** Such a copy is read through once more at the next start.
