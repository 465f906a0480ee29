# A reader stayed for over a second with a relay that was short of processors

**Fixed.** `SlowSourceTest` found it, when unrelated changes shifted its timing: the reader left after 1,044 ms, where 380 is usual.

**Cause.** Two other relays each had one echo of 5 ms. That counted as a busy cluster for ten seconds, and raised the bar for a late echo from 9 to 25 ms.

**Fix.** Only the part of such an echo beyond the usual margin of 5 ms shows that the servers are busy.

**Test.** `SlowSourceTest.theReaderLeavesWithinASecondAndStaysAway`, unchanged.

**Cost.** None seen.
