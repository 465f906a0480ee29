# A recovery's plan for a lost object never ends

**Fixed.** Found by the simulation of all features, in seed 65 of release 0.5.

**How it showed.** `weft admin recover` said "reading what is left" for eight minutes. The plan had begun anew 230 times.

**Cause.** A plan that gives up messages needs the shards' checkpoints from its beginning. It read them first only if brokers had lost a segment. That an object is lost shows only after the
store has been listed. If that took longer than a round of checkpoints, those had been replaced, and the plan began again. A large bucket would do the same with the default of 10 s.

**Fix.** Every plan reads the checkpoints first.

**Cost.** The leader holds them in memory during a plan that finds nothing lost too.

**Test.** `SlowPlanTest` fails without the fix.
