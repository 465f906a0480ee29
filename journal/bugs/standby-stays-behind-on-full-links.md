# On nearly full links a standby is slow to catch up, and delays publishers

**Fixed in part.** It costs time, and a promotion meanwhile loses more. Found by `bench/standby`.

**How it showed.** At 60% of the peak, with one reader, the standby stayed seconds behind and never made up a cut. A switch waited for the load to end.

**Cause.** The long link was idle while a cut's bytes spread, while a wave waited for its busiest broker, and between requests.

**Fix.** Cuts, segments and replicas [overlap](../standby-catching-up.md), and the primary paces the standby.

**Test.** `BusyStandbyTest`, and `BackgroundBudgetTest.aStandbyKeepsUpWithTheLogWhateverTheDelayAndTakesLittleMore`.

**Cost.** The standby's leader holds up to 16 cuts, and the primary's the changes since as many. A primary whose publishers are delayed gives its standby only a twentieth more than it needs to keep up.

**Still open.** Where a standby that keeps up fills real links to about 90%, the primary's p99 is five times its usual, and ten times while it catches up. It then made up a backlog in only one of seven runs, of as many variants.
`bench/standby --link 40 --rate 3800 --steps cut` shows that. It has no test, since the simulator's thin links are shared evenly and have no common queue.
