# After a forced trim, `DeleteRecords` succeeded and readers still got the deleted records

**Fixed.** Found by an independent test of the fixes for readers.

**How it showed.** Records 0 to 19 were in a topic's files, and 20 to 29 were lost. A deletion below offset 10 hid nothing.

**Cause.** A cut below the earliest offset [moved no floor](model-delete-records-hides-later-records.md), since the index could not find its position. It has [since learnt to](forced-trim-hides-older-files-from-kafka.md).

**Fix.** The floor goes to the place that the index finds in those files.

**Test.** `RecordDeletionTest.theFilesBeforeAndBetweenLossesAreCutAtTheOffset`.

**Limit.** Until an upgrade from 0.4 has ended, the index does not search those files, and such a cut [fails](delete-records-in-upgrade-hides-nothing.md).
