# A drain counted a broker whose disk had failed, and stopped all publishing

**Found by** an independent test of the fixes.

**How it showed.** With f = 1, one of three brokers had a read-only disk. A drain of another was accepted and never ended, and every publish was lost.

**Cause.** The check counted every broker that was up.

**Fix.** From format 3 on, a broker without an inventory under its present incarnation counts as down, and the refusal names it. One that has just started has none either, so the leader first has a drain wait up to 3 s for it.

**Test.** `DrainBesideADeadDiskTest`.

**Cost.** The first drain after a disk has failed takes 3 s longer. No format changes.

**Tried and failed.** Without the wait, five tests that drain right after a start were refused.
