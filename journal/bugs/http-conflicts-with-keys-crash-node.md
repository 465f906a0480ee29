# HTTP conflicts under an `Idempotency-Key` leaked a reader each, until the node ended

**Fixed.** Found by an independent test of the HTTP API.

**How it showed.** The 120th conflict on an archived key of 4,000 messages ended the node.

**Cause.** The search for an earlier attempt cancels its `TopicScan` at the first message. That closed the reader within its poll, which throws, and a future swallowed the exception.

**Fix.** The scan closes its reader in a later turn of the loop.

**Test.** `HttpMemoryTest.conflictsUnderAnIdempotencyKeyLeaveNoReaderBehind`.

**Cost.** None.
