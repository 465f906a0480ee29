# A recovery gave up messages that had been trimmed, and set their names back

**Found by** an independent test of the operator's tools. Release 0.2 does not have it.

**How it showed.** Both brokers were stopped, an admin trimmed the log to 1,000, and the brokers came back empty. The plan gave up 1,100 messages, though the log had 100.
A name whose messages had all been trimmed went back to 0, and `weft publish --resume` stored its 1,000 lines again.

**Cause.** [The trim of a stopped log](../retention/trim-of-stopped-log-refused.md) moves the start that clients see at once, and the view's own start only after reading. The recovery took the latter.

**Fix.** The plan and the names' counts begin where the log begins for clients.

**Test.** `RecoveryAfterTrimTest`.

**Cost.** None.
