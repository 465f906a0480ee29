# An idle `follow` sent nothing

**Fixed.** Found by a comparison with HTTP's standards.

**How it showed.** It looked like a dead one, and the idle timeouts of proxies cut it.

**Cause.** There was no heartbeat.

**Fix.** It sends a space every 5 s, or a line each second or two with `heartbeat=true` or in a group. The manual now also says that a proxy's own 503 may follow a stored batch.

**Test.** `GroupStreamTest.anIdleReadWithoutAGroupSendsSpacesOrLinesIfAsked`.

**Cost.** A timer for each such stream.
