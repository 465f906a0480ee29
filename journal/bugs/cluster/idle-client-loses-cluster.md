# A client that was idle while every node was replaced never found the cluster again

**Found by** an independent test that followed up suspected faults.

**How it showed.** Its next message was lost at the delivery timeout, on a healthy cluster.

**Cause.** A client asked for the list of servers only when it had a doubt.

**Fix.** It also asks when its list is older than 4 s for each server, and 12 s at least. A small cluster can be replaced quickly, and is cheap to describe.

**Test.** `MovedNodesTest.aClientThatIsIdleWhileEveryNodeIsReplacedFindsTheNewOnes`.

**Cost.** It needs the new client. Each of a client's loops that has been used connects for one small request in that time.
By arithmetic, 40,000 clients ask each of 48 servers 4 times a second. A cluster whose nodes are all replaced within that time is still lost.

**Tried and failed.** Keeping a connection open and asking when it closes was dropped on paper. That node may be the last of the old ones to go.
Asking every 3 s kept a connection open for good, which `BrokerChoiceTest.anIdleClientClosesItsConnections` forbids.
