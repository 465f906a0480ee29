# While the store was away, a reader or a reset from a recent time failed

**Fixed.** Found by an independent test of the fixes for readers.

**How it showed.** `weft read --topic t --from TIME` and `weft groups reset g --to TIME` failed after 20 s, though the brokers had all those messages. Release 0.4 does not have the fault.

**Cause.** [An earlier fix](connectors-reset-to-early-time-told-of-tombstones.md) followed every search by time with one for the earliest time, which opens the oldest files.

**Fix.** A position above the log's start is not the first, so it gets no second search.

**Test.** `StoreFaultsTest.aTimeWhoseMessagesAreOnTheBrokersNeedsNoStore`: a reader, a reset, and a member with other topics.

**Cost.** One more question for the log's bounds, for a time at or below its start.
