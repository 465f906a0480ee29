# An error while a batch was built damaged or dropped other messages

**Found by** an independent test of the core.

**How it showed.** One `publish` threw `OutOfMemoryError`, and the next message was acknowledged and read back with no key or
value. With `ZSTD` and a `noexec` temporary folder, messages got no outcome and `close` returned as if all were delivered.

**Cause.** The batch was changed before the step that could throw. `BatchBuilder.add` left half a body behind, and
`Outbox.finishOpen` let go of the open batch before it was compressed.

**Fix.** `BatchBuilder.add` either adds a message or leaves the batch as it was, and reserves the room for the tables, so
finishing needs no memory. A batch that cannot be compressed for want of memory goes uncompressed. The outbox keeps its open batch
until it has been taken over, and neither it nor a `MessageBatch` keeps an empty one. `PublisherBuilder.compression` loads the
library, and throws with the cause if it cannot. Brokers now refuse what older clients damage: see `malformed-body-reads-empty`.

**Test.** `FailedPublishTest.aPublishThatThrowsLeavesNothingInTheOpenBatch` and `anAddThatThrowsLeavesNothingInAMessageBatch`. The
library that does not load is shown only by the finder's script.

**Cost.** None expected, by reasoning. It needs a new client. The client's budget is still a part of the heap, so a small
`MaxDirectMemorySize` makes `publish` throw where it might wait.
