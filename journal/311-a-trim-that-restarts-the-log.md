# 311. A trim that restarts a stopped log

**Problem.** The first release advised a trim after a loss beyond f, so a trim at the end of a stopped log must restart it. It did so by
a recovery that nobody had confirmed. With the checkpoints gone, that emptied buckets: a name then resumed from 0 and repeated its
messages, and a group that starts at the end skipped some.

| Option | Why not |
| --- | --- |
| Always ask for `--accept-data-loss` | Breaks the advice of the first release, also where there never was a group or a name |
| Go on if the plan lists no group and no name | With every disk gone the plan lists none, since no record of them is left |
| Have the root remember which buckets ever had one | A command on the way of every first join and open, and no answer for data of 0.1 |
| **Refuse if the plan lists any. Otherwise go on, and refuse the groups and names of damaged buckets until the loss is confirmed** | Chosen. No client acts on a lost state that the operator has not been shown |

It costs one fact in the view, and one search of an empty array for a request about a group. What stays: a disk that is brought back
after the trim no longer restores those buckets.

The root's log line no longer advises a recovery. It cannot tell a lost copy from one that waits in a journal, which `weft status` can.

Relays kept delivering given-up messages from their caches, so two readers could see different logs
(`LossRecoveryTest.relaysDeliverNothingThatWasGivenUp` failed). A cache is now emptied at a recovery. It refills the positions from before
it from the brokers, since another relay may not have heard yet.
