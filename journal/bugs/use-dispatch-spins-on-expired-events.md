# The dispatch example hung where it should have refused to start

**Fixed.** Found by an independent test that followed the manual.

**How it showed.** An order that no snapshot covered had expired. The replica printed nothing for 40 s.

**Cause.** It checked only the log's start, and after each exception went back to the same snapshot.

**Fix.** It refuses a snapshot that does not lie beyond the loss, and catches up before it starts.

**Test.** `DispatchTest.norDoesOneWhoseEventsAreHidden`.
