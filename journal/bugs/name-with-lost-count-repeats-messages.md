# After a recovery that lost a name's records, its publisher resumed too early and repeated messages

**Fixed.** Found by a review of the project's own records. It takes the loss of a checkpoint or of slices, beyond f. The plan said so, but the publisher was not told.

**Cause.** A count did not say that it was only a bound, and a name with no record left looked like a new one.

**Fix.** A recovery puts `LostCounts` into the view: the buckets that lost records, and other names whose counts are bounds. A shard refuses to open such a name until the open accepts repeats, or an operator does so for all. A name whose first lost message is known exactly opens as before.

| Option | Verdict |
| --- | --- |
| Open it, and fail `orderedBefore()` | It spares programs that never resume. But the mark would have to outlive the open, in every checkpoint, and older clients would not see it |
| Refuse the open | Chosen. An identity of the new history shows that someone has accepted |

**Test.** `ArchiveLossTest.aNameWhoseCountIsLostDoesNotResumeFromAGuess`.

**Cost.** One more step after such a recovery, also for names that are really new. Temporary names are not refused, since nodes open them for others. A recovery during an upgrade marks nothing.
