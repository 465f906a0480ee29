# A message with a malformed body was acknowledged, and read as an empty one

**Found by** a reading of the manual, and shown by an independent test of the core.

**How it showed.** A client that ran out of memory in one `publish` sent the next message with stray bytes before it. It got a
position, and every reader got it with no content.

**Cause.** Brokers checked a batch's tables and checksum, and never its bodies.

**Fix.** A broker parses every body before it stores a batch, expanding it if it is compressed, and refuses the batch with the new
code `MALFORMED`. Clients of 0.1 and 0.2 take an unknown code as a lasting refusal, so they report the batch as lost.

**Test.** `FailedPublishTest.aBodyThatCannotBeReadIsNeverAcknowledged`, for each compression.

**Cost.** Not measured. A lane reads a few lengths for each message, and expands each compressed batch once, which lowers the rate
that it can take of those. The heap that this takes is [bounded for the whole broker](../publishing/body-check-outside-the-budget.md).

**Stored bodies.** Releases 0.1 and 0.2 stored some, and a node that cannot load zstd takes such batches unchecked, since it must go on
storing and serving them (`MissingCodecTest`). In release 0.3 they still read as empty. Now the reader throws `UnreadableException`, with the run of
positions, once it has returned all that lies before. It throws when a body is asked for, so a handler that wants only positions expands nothing.
`FailedPublishTest.oneThatWasStoredStopsItsReaderThere` tests it. A wrong checksum of a readable message is still corrected.
