# A reader of the log ends on a key's older value, if the newer one is hidden in a partition that was added

**Fixed.** Found by an independent check of a record of clients' requests.

**How it showed.** Twenty keys of a compacted topic were written, a partition was added, and they were written again. The new partition outgrew `retention.bytes`.
A reader of that topic alone got 11 keys, all new. One that also named a plain topic got 20, and 9 ended on their old values. That lasts until the log is trimmed.

**Cause.** A size waits for the cleaning that drops the old value from the topic's files. But a reader that also names an uncompacted topic reads the log, which keeps it.

| Option | Why not |
| --- | --- |
| `ScatteredKeys` hands over the hidden value, as it does a tombstone | It would show what a retention or `DeleteRecords` has hidden. A tombstone shows no value |
| The floor waits until the log has lost the old value | In a log with no retention the size would never apply, and `DeleteRecords` cannot wait |
| The reader passes over a moved key's old value | It cannot know that a newer one follows, so it would lose live keys |

**Fix.** Now [a key has one history](../one-history.md). Below the floors that it passes over, such a reader sifts the log by the compacted topic's files.

**Test.** `HiddenTombstonesTest.aReaderOfTheLogDoesNotEndOnAValueWhoseSuccessorIsHidden`.
