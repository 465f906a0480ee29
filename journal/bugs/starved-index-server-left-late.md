# A reader stayed for over a second with a starved index server

**Fixed.** `SlowSourceTest` found it.

**Cause.** A verdict takes three late echoes of five, and a starved server answers some at once. At one echo in 100 ms, that could take over a second.

**Fix.** While one of the last five echoes was late, the reader sends one at every tick of 50 ms.

**Test.** `SlowSourceTest.theReaderLeavesWithinASecondAndStaysAway`, unchanged. Over seeds 1 to 12 the reader left after 350 to 1,400 ms. Now eleven leave within 400 ms, and one after 850. The time still depends on chance.

**Cost.** Twice the echoes while a server is suspect, and a shorter slow spell is enough to make a reader move.
