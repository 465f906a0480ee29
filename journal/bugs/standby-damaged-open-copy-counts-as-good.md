# A standby counted a damaged open copy as repaired, and one lost disk then lost messages

**Fixed.** Found by an independent test of release 0.6, with real processes.

**How it showed.** The scrub found damage in an open segment, and status soon had no segment short of copies. After the loss of the other broker's disk, the promoted log gave 10 of 30 messages.

**Cause.** The root struck the replica, and the next round placed the segment on the same broker. Its `SegmentReceiver` still had the copy as growing, and confirmed the length without a look.

**Fix.** A distrusted copy confirms nothing, so it is made again. Three more gaps between a standby's rules and a primary's were closed with it:

- A confirmation could overtake the report of damage, and list the copy again. A broker now reports whatever the view lists in vain, for as long as it does (`UnclosedCopies`).
- A copy that had been made again was not scrubbed until its segment closed.
- Open segments were repaired only by a cut, so not at all while the primary was away, which is when a standby matters. They are now repaired from the standby's own copies.

**Test.** `StandbyCopiesTest`.

**Cost.** A standby's broker goes through the view's unclosed segments at each tick.
