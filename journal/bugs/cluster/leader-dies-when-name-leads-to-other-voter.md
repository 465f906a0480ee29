# The root's leader died when a running voter's name led to another voter

**Found by** an independent review of tests, in the simulator. It was not run on real processes.

**How it showed.** Voter 3's advertised name began to lead to voter 1, and a restart ended the old connections. The leader's loop threw "duplicate element: 3".

**Cause.** The leader asks each voter to measure its delays to the others, and took the answer from voter 3's address for voter 3's. It said that voter 3 is silent,
and a broken link from a node to itself could not be represented.

**Fix.** No node measures itself, so a report that covers its own witness came from another node, and is ignored like one that never came. No true report is dropped.

**Test.** `AdvertisedAddressTest.aRunningVotersNameThatLeadsToAnotherVoterStopsNobody`, whose two cases fail without the fix.

**Cost.** None.
