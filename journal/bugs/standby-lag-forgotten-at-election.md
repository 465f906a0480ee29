# After an election, the primary said that a dead standby was a second behind

**Fixed.** Found by an independent test of release 0.6, with real processes.

**How it showed.** 45 s after the standby had stopped, a restart of the leader reset `behind_ms` and the alert.

**Cause.** Only the leader's memory had the time of the last confirmation, and a new leader took the present.

**Fix.** The primary's root notes that time whenever it has moved by five seconds. A new leader starts from the note, which overstates the lag by that much at most. With no note, as in format 6, the lag is unknown, and the metric is infinite.

**Test.** `BoundedLossTest.anElectionDoesNotMakeAnAbsentStandbyLookClose`.

**Cost.** An entry in the primary's root every five seconds. The note is a time of day, so clocks that differ between voters shift it.
