# After a recovery, a group with 90 kept messages to read had an exact lag of 0

**Fixed.** An independent test of the operator's tools found it. The messages' segment was lost, and the archive had them.

**Cause.** The recovery has the index count afresh from the new start of the brokers' disks. What it had not counted was taken for lost, and the rest for exact.

**Fix.** If something is kept between a commit and where the counts begin, the lag is a bound: every such position, and every counted message. That holds after a forced trim too.

**Test.** `LagAfterRecoveryTest`.

**Cost.** Such a group's lag can be far too high until it has passed that position.
