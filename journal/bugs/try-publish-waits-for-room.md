# `tryPublish` can wait for room

**Fixed.** Found by reading the code.

**Cause.** `Outbox.offer` looked for room twice. Another publisher of the same client could take it in between, and the second look waited. On a client's own thread it threw.

**Fix.** It looks once.

**Test.** `OutboxTest`. It races threads, so it may miss the fault.

**Cost.** None.
