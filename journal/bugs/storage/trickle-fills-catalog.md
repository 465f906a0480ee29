# A trickle of messages took one segment each

**Found by** an independent test that followed up suspected faults.

**How it showed.** Twelve messages, 12 s apart, left twelve closed segments. By arithmetic that fills the catalog of a 1 GiB node in a month.

**Cause.** A writer closed a segment after 10 idle seconds, whatever its size.

**Fix.** `SegmentLifetime` lets idleness end two small segments in a row, and then one in ten minutes. The others stay open until they are ten minutes old.

**Test.** `SegmentWriterTest.aMessageEveryTwelveSecondsDoesNotTakeASegmentEach`.

**Cost.** A writer that is never idle for long still takes a segment every ten minutes, and up to two with the idle ones. That fills the same catalog in over two years
for one writer, if nothing is ever trimmed. Closed segments are not merged.

**Tried and failed.** Four in a row changed nothing in the first case, since the messages take turns among three brokers.
