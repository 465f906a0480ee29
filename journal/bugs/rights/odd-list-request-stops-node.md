# A list of the groups of a bucket that does not exist stopped a node, or its lists

**Found by** an independent test of rights and limits.

**How it showed** `ListGroups(1024)` alone ended all later lists on that node. Behind a valid list it stopped the node.

**Cause** The handler threw inside a `RequestLimiter`, which kept the place. A request that had waited ran in a task where
nothing caught the exception.

**Fix** The limiter refuses a request as invalid if its handler finds it malformed, which gives the place back. That covers every
handler behind a limiter. They read no stored state, and any other exception still stops the node.

**Test** `MultipliedInputTest.aListOfNoBucketIsRefusedAndKeepsNoOtherWaiting`.

**Cost** None.
