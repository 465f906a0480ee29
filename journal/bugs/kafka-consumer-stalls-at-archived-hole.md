# A Kafka consumer of a kept topic stalled at a promotion's hole once that was trimmed

**Fixed.** Found by a recorded run of a promotion under load. No release has it.

**How it showed.** A replay stood still for 5 to 60 s, and for good if a read of the archive took 5 ms or more.

**Cause.** A block numbers its positions in 31 bits, so `ArchiveWalk` asked for 2^30 positions at a time. The hole took 1,024 reads in turn. Empty ones do not move the cursor, so each fetch that ran out of time began again.

**Fix.** A read asks for the whole range, and its block begins at the first message.

**Test.** `ArchivedHoleTest`.

**Cost.** None.
