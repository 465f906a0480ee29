# On 450 busy brokers, a lost rack stalls publishers for seconds

**Open.** Nothing is lost, and every publish is acknowledged in the end.

**What to do.** Give brokers two cores or more, and leave them room. A longer `root.election.timeout` should spare the elections, but has not been tried.

**How it showed.** With brokers of one core that were 70% busy, killing 23 nodes stalled publishers for 6.5 s, and the lead changed three times. [The runs](../five-hundred-machines.md) have what is known of the cause.

**Test.** None. It takes processor time on hundreds of machines, which the simulator does not count. `bench/machines` shows it.
