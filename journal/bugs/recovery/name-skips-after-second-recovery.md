# After a second recovery, a name resumed past messages that had been given up

**Found by** a review of `NameSalvage`.

**How it showed.** In the simulator, named publishers resumed after one recovery of segments, and a second gave up more of their messages.
In 12 of 16 seeds `orderedBefore()` still counted some of those, so a loader would have skipped them.

**Cause.** What the slices do not show of a count was taken for trimmed messages, or for those of lost slices. But slices also show messages that the first
recovery took out of the count, and these hid as many lost ones. By reading, a count that had yet to be set back could likewise pass forgotten messages off as trimmed ones.

**Fix.** A count goes back to the higher of two numbers, each of which is surely low enough. One counts the name's messages between the earlier recovery and the first doubt.
The other takes from the count all that can have come since the doubt began. A set-back that is still to be applied is taken off first. This replaces a special case for forgotten checkpoints.

**Test.** `RecoveredNamesTest`.

**Cost.** Until the log has been trimmed past one recovery, the next can set a name back further than it must, and so repeat messages. The plan lists the name and its count.
To be exact, each name would have to store how far it has gone back.
