# Two badly connected nodes had healthy ones declared dead, again and again

**Found by** `StallTest`, in the simulator, when other changes gave one seed another set of broken links.

**How it showed.** At f = 2, two nodes each missed some of the others. Three healthy nodes were declared dead in turn for seconds, and a publisher waited 1,499 ms where a second is promised.

**Cause.** Two witnesses suffice for a verdict, and a node that had been listed as badly connected still counted as one. Each death also voided the measurement that would have listed the second node.

**Fix.** A listed node's word only seconds the leader's. A node that is really dead is missed by the leader too, which pings whoever is accused.

**Test.** `StallTest.aPartitionThatLeavesAMajorityCostsASecondAtMost`. That seed now waits 203 ms.

**Cost.** None measured.

**Tried and failed.** Measuring again at once after a round that found a node, or that a death had voided: the wait stayed at 1,494 ms.
