# A failback that had been made was reported as refused

**Fixed.** Found by seed 60124 of the product simulation. No release has it.

**How it showed.** The cluster failed back, and the call ended with "no standby of this cluster has been promoted".

**Cause.** The nodes stop before they can answer, and the caller asks on until it meets the new history. If it reached the restarted root first, that took it for a new request to a standby without a copy.

**Fix.** A cluster that has been rewound, and has yet to load its first cut, answers that it has failed back.

**Test.** `FailbackTest.aCallThatReachesTheRestartedNodesBeforeTheirFirstCopySucceeds`.

**Cost.** None.
