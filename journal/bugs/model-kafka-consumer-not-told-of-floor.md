# The simulation wanted a consumer to be told of a hidden record that a recovery had given up since

**Fixed,** in the simulation's rule. [It](../product-simulation.md) failed with seeds 268 and 320, at f7aa1dbf.

**How it showed.** A consumer stood at position 1272, and its topic was deleted at 1292. A recovery then gave up 1266 to 1295. The consumer went on at 1296 with no error.

**Cause.** Every record that it missed was named by the accepted plan, and [readers pass over those](../../docs/recovery.md#segments-are-gone). But the ledger looked only at the first thing that had removed a message.

**Fix.** A position that a plan gives up needs no notice, whatever had hidden it before.

**Test.** Both seeds pass at f7aa1dbf with the new rule. Any change of timing draws other runs.

The trace also led to [a real bug](recovery-excuses-offsets-that-lost-records.md), in which the missed records lay outside the plan's range.
