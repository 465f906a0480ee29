# A question for the status opens a connection to every broker at once

**Fixed.** `NodeConnectionsTest.aClusterFormsWithMoreNodesThanItsLeaderHasDescriptors` found it when other changes shifted its schedule. Release 0.5 has it too.

**How it showed.** While 400 nodes formed a cluster, the leader had 472 connections for a moment, with descriptors for 384. Of those, 303 went to brokers' stores.

**Cause.** Status asks more and more brokers for room until enough have some. Just after a start none has, so it asked them all, in one step.

**Fix.** It asks 64 at a time. With 1,000 brokers that all refuse, that adds 16 round trips.
