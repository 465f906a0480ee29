# After going back to an old log, a name can fall to 0 though none of its messages was trimmed

**Found by** an independent test of the operator's tools.

**How it shows.** A name had 200 messages where the voters' old disks end. The forgotten time had 100 more, and a trim of another publisher's messages.
The recovery kept all 200 and set the count to 0, so `weft publish --resume` stored them again. Nothing is skipped, and the plan lists the count.

**Cause.** The forgotten trim deleted a segment of the epoch log, so `NameSalvage` begins with a gap whose messages are given up. The name's count is 100 higher than what the slices show.
Those 100 may have been forgotten, and then 200 is right. Or some lay in the gap, and then any count above 0 may skip them.

**Why it is open.** A name's state does not say at which position it began, and the slices that would tell are gone. To keep the 200 would be a guess that can skip messages, which is worse than repeating them.
Storing that position would change the format of checkpoints, and was not tried. The manual gave a narrower rule, and has been corrected.

**Test.** `StaleRootTest.aNameKeepsItsCountIfOnlyOthersMessagesHaveBeenTrimmedSince`, which is expected to fail. It passes without the trim.
