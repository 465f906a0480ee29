# A read of the archive failed when it had to wait for its quota

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** Under `read.rate=30KB`, `weft read` got three of four large messages, and then failed as stalled.

**Cause.** The server said that the read was waiting, but the call timed out and moved to the next server. The wait also counted as a stall.

**Fix.** Being told to wait extends the call, and is no stall. The server sets a turn's bytes aside, so its line does not go all at once, and skips readers that have left.

**Test.** `ThrottledArchiveTest`.

**Cost.** None.
