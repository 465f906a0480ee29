# A condition that was too old ended with an unknown outcome if its shard had put it off

**Fixed.** Found by running [an earlier bug's](http-too-old-condition-ends-unknown.md) reproduction on starved processors. The same code is in release 0.5.

**How it showed.** A shard that is busy or is taking over sends a descriptor back, and the broker sends it again. The call then ended as unknown, though no copy could have been ordered.

**Cause.** The broker counted every second descriptor as a doubt, since a deposed owner sends back in the same words what it may have committed.

**Fix.** A shard says if the descriptor entered no slice, in a field that was 0. Older shards do not, so their answers still leave the doubt.

**Test.** `OldConditionsTest.soIsOneThatANewOwnerPutsOffWhileItTakesOver`.

**What stays.** The reproduction still shows unknown outcomes on starved processors. Brokers there replace connections to shards that have been silent for 2 s, and shards move. Those doubts are real.
