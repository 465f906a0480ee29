# A pull with no credit could keep the room for a large frame

**Fixed.** Found by reading, and never seen to happen.

**Cause.** A heartbeat that covers a range costs credit. If it spent the last while its pull waited for room, `FeedLane` kept that room once it was granted, and other readers waited for it until this one gave credit.

**Fix.** A pull with no credit releases its room.

**Test.** None: it takes a pull with under 256 bytes of credit at that moment.
