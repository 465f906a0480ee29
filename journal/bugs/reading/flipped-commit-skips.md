# One flipped bit in a commit made a group skip messages

**Found by** an independent test that followed up suspected faults.

**How it showed.** Without TLS, a commit of 10 was stored as 522, and 512 messages were never read.

**Cause.** Requests had no checksum.

**Fix.** [Every frame has one](flipped-index-entry.md).

**Test.** `FlippedBitsTest`.

**Cost.** The same as there. It needs the new client.
