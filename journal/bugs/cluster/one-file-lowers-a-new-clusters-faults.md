# One first voter's file could give a new cluster a lower f

**Found by** an independent test of the core, which saw it once. It was then shown in the simulator.

**How it showed.** Of three first voters, one had `faults=0`. It won the first election, so the cluster kept one copy of each message for good, and the other two stopped.

**Cause.** The first leader writes its own `faults` into the log. Nothing compared the voters' values before that.

**Fix.** A first voter whose `faults` is less than its seats allow asks the others for theirs, and takes no seat in a first log unless all are the same. Its status and log name
the values. If a majority has the highest value that the seats allow, it forms the cluster, which then refuses the others as it does any node with another value. Otherwise none forms until the files agree.

The rule is right because a value above what the seats allow is refused already. So whoever takes a seat has either the highest possible value, or that of all the others.

**Test.** `DifferentFaultsTest`.

**Cost.** One more round at the first start of a cluster with more than 2f+1 seeds. A first voter of an older release can neither ask nor tell, so create a cluster with one release.
