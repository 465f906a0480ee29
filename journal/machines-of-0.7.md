# What do separate machines say about 0.7?

## First question

Written before the run. When 450 brokers of one core lose a rack, which work holds up the leader, the sequencers and the brokers, and does release 0.4 on the same machines really stall for under a second?
One machine cannot run 450 nodes without starving them, and the simulator's costs must be set from a real profile. The voters, the sequencers and a few brokers are profiled in slices of 2 s.

## Second question

Written before the run. With the leader's remedies behind one gate, what do a lost rack, a paused rack and a lost leader stall on 450 brokers, after a calm step and after an overload? Is any running node still declared dead?

## Third question

Written before the run. Now that readers leave full relays, does Kestrel's full size make every delivery for ten minutes with failures, at 60% of the links? Only separate machines have 64 relays whose strength changes as they run.
