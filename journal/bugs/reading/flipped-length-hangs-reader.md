# One flipped bit in a frame's length hung a reader, with no error

**Found by** an independent test of the clients.

**How it showed.** Without TLS, a proxy added 8 MiB to the length of one frame. A subscribed reader delivered nothing more for minutes. Release 0.2 went on after 0.3 s.

**Cause.** The checksum is at a frame's end, so all later frames were taken for the rest of this one. Since the fix for thin links, a frame that keeps growing counts as life.

**Fix.** With checksums, a frame of over 1 KiB follows a short one that gives its length. A length that does not agree ends the connection at once, for every service. A short frame's
damaged length can swallow 1 KiB at most.

**Test.** `FlippedBitsTest.aLengthThatHasGrownEndsTheConnectionAtOnce`. In the finder's case the reader now waits 0.2 s.

**Cost.** 17 bytes for each frame of over 1 KiB, without TLS and between ends of release 0.3.

**Tried and failed.** The six spare bits of the length were dropped on paper as too weak a check, and a longer header since it would differ between the greetings and the other frames.
