# A few paused publishers could shut out others' large frames

**Found by** a review of the code.

**How it showed** A client that stopped in the middle of a frame kept its part of `unfinished_frames` for good, and others'
frames were refused.

**Cause** Nothing timed an unfinished frame.

**Fix** While over half of the share is spent, a client whose frame has stood still for 2 s is told so and closed. Any byte
counts as progress, so a slow link is left alone, and so is a connection that the node itself does not read.

**Test** `TransportTest.aFrameThatStandsStillLosesItsRoomWhileOverHalfIsSpent`.

**Cost** A paused client sends its frame again.
