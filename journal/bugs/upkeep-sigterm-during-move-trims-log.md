# A graceful restart of the broker that takes the others' excess trims the log

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** Three brokers got lower limits, and their copies began to move to a fourth. That one was restarted with SIGTERM, and a third of the log was trimmed. With SIGKILL nothing was.

**Cause.** A node that is stopping drains for a moment, and [`ExcessWatch`](../excess.md) took every draining broker for one that leaves.

**Fix.** `Member.staysAs` tells the two apart. The sequencers' quota of memory and the limit on shards had the same mistake, and use it too.

**Test.** `ExcessTest.theMovesWaitForATakerThatHandsOverAndRestarts` fails without the fix. The other two uses have no test of their own.

**Cost.** None.
