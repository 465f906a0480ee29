# A read error in the first start after a power cut under 0.3 destroyed confirmed bytes of a copy

**Fixed.** A review of the store's deletions found it.

**Cause.** A start passed over an open file that it could not read, and then deleted the journal that held its last bytes. If it could not read the journal, it deleted a file whose torn header only that journal had.

**Fix.** Neither goes while the other is unread. Once the open file can be read, the journal is replayed into it. An unread journal is replayed at the next start.

**Tests.** `JournalReplayTest.itOutlivesAStartThatCannotReadTheCopy` and `itOutlivesAStartThatCannotReadTheJournal`.

**Cost.** Those files stay for as long as one of them cannot be read.
