# Status said that the cluster survives f failures when one stopped it, or took every copy

**Found by** an independent test of the core, on real processes.

**How it showed.** Three voters had a machine each, and three brokers had two. Status said `survives: 1`. One broker was killed, and every publish was lost. With all brokers on one machine, that machine took every copy.

**Cause.** The figure counted only the voters, and counted them whether they were up or not.

**Fix.** `Survival` takes the least of what voters, brokers and sequencers survive now. After k machines have failed, publishing needs a majority of the voters, a sequencer, and brokers on f+1 machines. Brokers on fewer
machines never do after a failure: a machine that is down still counts for placement. So the brokers survive as many failures as they have machines beyond f+1. Nodes that are down or drained do not count, nor do brokers whose disk has failed or is full.
The node that is asked finds the full ones by asking 2f+1 brokers, and more only if one of those has no room. If the disks' state cannot be had, the figure is -1.

**Test.** `SurvivalTest` compares the figure with what a failure then does. `TooFewVotersTest` and `FailingVoterDiskTest` have too few brokers to survive anything, so they now assert the voters' part.

**Cost.** `weft status` and the page ask 2f+1 more brokers. The figure is lower while a node restarts, as is the truth.
