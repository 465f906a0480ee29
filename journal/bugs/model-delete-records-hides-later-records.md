# After a forced trim, `DeleteRecords` hides archived records beyond its offset

**Fixed.** [The simulation of all features](../product-simulation.md) found it in its first run, with seed 0: a floor rose over messages that no command had named.

**How it showed.** A kept topic had 100 records in its files, and lost ten more in a forced trim. `DeleteRecords` below offset 5 then hid all 100 from Weft's readers, and their files were deleted.

**Cause.** For Kafka the partition began after the loss. The index answers a lookup of a lower offset with that start, and the listener made it the floor.

**Fix.** As in Kafka, a deletion below the partition's earliest offset changes nothing.

**Test.** `RecordDeletionTest`.

**Cost.** One more lookup for each partition. Readers still got the records below such an offset, until [a later fix](readers-delete-records-leaves-older-files.md).
