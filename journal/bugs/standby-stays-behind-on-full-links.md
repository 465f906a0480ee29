# On nearly full links a standby does not catch up under load

**Open.** It costs time, and a promotion meanwhile loses more. It has no test yet: `bench/standby --link 40 --cut 20` shows it.

**How it shows.** At 60% of the peak, with one reader, the standby was 4.6 s behind, and had not caught up 180 s after a cut of 20 s.
A switch waited for the load to end, since it needs a round of under 2 s.
That was on crowded cores. [On idle ones](../standby.md#on-idle-cores) it was up to 2.4 s behind and switched in 3 s, but had still not caught up roughly 100 s after a restart.

**Cause.** The primary's links are then 90% full, so the standby could gain at most a third of the load. It does not use even that.
A closed segment goes to its second replica only once the first has all of it, and a wave waits for its busiest broker. Meanwhile the long link is idle, for about a quarter of a long round.

**What might mend it.** Let the second replica follow the first step by step, and begin the next wave while the last spreads. Neither has been tried. See [the figures](../standby.md#real-processes).
