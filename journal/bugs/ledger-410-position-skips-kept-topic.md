# After a plain trim, a 410's `position` skips what a kept topic has in the archive

**Fixed.** Found by an independent check of a record of clients' requests.

**How it showed.** A GET named a kept topic and a plain one. The 410 named only the plain one, but its `position` lay past five kept messages. Its `from` was right, but clients of 0.4 do not know that.

**Cause.** The archive refuses every position below the end of a loss. So [an earlier fix](http-410-gives-no-position-to-go-on.md) answered with that end.

**Fix.** `position` is the next kept message here too. A read from a bare position gets the messages that follow it without a gap, and the 410 at the first gap.

**Not chosen.** To answer -2 skips nothing, but a client that pages by bare positions would never get past the loss.

**Test.** `GoingOnTest.barePositionsLeadToAllThatAKeptTopicHasAmongAnothersLosses` fails without the fix.

**Cost.** A client that follows `position` gets a 410 for every gap up to the loss's end, even one that only other topics fill. With `from` it gets one.
