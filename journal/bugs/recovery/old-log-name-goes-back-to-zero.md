# After going back to an old log, a name can fall to 0 though none of its messages was trimmed

**Found by** an independent test of the operator's tools.

**How it shows.** A name had 200 messages where the voters' old disks end. The forgotten time had 100 more, and a trim of another publisher's messages.
The recovery kept all 200 and set the count to 0, so `weft publish --resume` stored them again. Nothing is skipped, and the plan lists the count.

**Cause.** The forgotten trim deleted a segment of the epoch log, so `NameSalvage` begins with a gap whose messages are given up. The name's count is 100 higher than what the slices show.
Those 100 may have been forgotten, and then 200 is right. Or some lay in the gap, and then any count above 0 may skip them.

**Fix.** The walk of the epoch log now notices a name's first open. Whatever was lost before that cannot have been the name's, so only later losses put its count in doubt.

**Wrong guess.** This was thought to need a position in each name's checkpoint, and so a new format. But a name that began after the gap has its open in a slice that is still there.

**Left.** A name that is older than the gap still goes back as far as the gap can have taken, and the plan lists its count. One stored position would not help it: that needs its count at the gap's start, which can be anywhere.
To keep more would be a guess that can skip messages.

**Test.** `StaleRootTest.aNameKeepsItsCountIfOnlyOthersMessagesHaveBeenTrimmedSince`.
