# A message with a malformed body was acknowledged, and read as an empty one

**Found by** a reading of the manual, and shown by an independent test of the core.

**How it showed.** A client that ran out of memory in one `publish` sent the next message with stray bytes before it. It got a
position, and every reader got it with no content.

**Cause.** Brokers checked a batch's tables and checksum, and never its bodies.

**Fix.** A broker parses every body before it stores a batch, expanding it if it is compressed, and refuses the batch with the new
code `MALFORMED`. Clients of 0.1 and 0.2 take an unknown code as a lasting refusal, so they report the batch as lost.

**Test.** `FailedPublishTest.aBodyThatCannotBeReadIsNeverAcknowledged`, for each compression.

**Cost.** Not measured. A lane reads a few lengths for each message, and expands each compressed batch once, which lowers the rate
that it can take of those. The heap that this takes is [bounded for the whole broker](body-check-outside-the-budget.md).

**Left.** Bodies that earlier releases stored still read as empty. A node that cannot load zstd takes such batches unchecked,
since it must go on storing and serving them (`MissingCodecTest`). A wrong checksum of a readable message is still corrected.
