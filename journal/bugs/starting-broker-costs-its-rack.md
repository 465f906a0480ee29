# A broker that is still starting makes its rack stop counting, and `/ready` opens too early

**Fixed.** Found by an independent test of [the rule for racks](../two-racks.md). No release had it.

**How it showed.** With racks a, a, b and a, the broker in b was replaced. In 7 of 14 rounds all four were ready while up to 447 of 568 messages lay in rack a alone.

**Cause.** A broker joins a moment before it serves its store. The leader took that refusal for "cannot store", and gave the rack up for a second. Then no segment lacked a rack, and the gate opened for good.

**Fix.** Only a full or failed disk counts against a broker. So publishers wait for a rack's only broker from when it has joined until it serves.

**Test.** `RacksTest.aBrokerThatIsStillStartingDoesNotCostItsRack`.
