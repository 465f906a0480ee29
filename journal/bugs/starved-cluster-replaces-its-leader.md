# Starved nodes stalled for longer with the default timeouts than with long ones

**Fixed.** Five real nodes shared 0.42 of a core for 25 s, at 5,000 messages a second. The longest stall was 9.0 s, against 3.0 s with timeouts of 10 s.

**Cause.** Every node missed 100 to 400 ms, several times a second. Then the leader missed 3.3 s at once, most likely for a collection. Its followers allowed twice their own usual stall, which is under a second, and replaced it.
The election took 3.4 s. The next leader had to load its code on the same starved core, and was replaced after 1.7 s. So a shortage stretches the rare long stalls and the cost of a failover alike, and the usual stall says little of either.

**A wrong guess.** We first looked for it in the simulator, with random stalls of 30 to 1,500 ms on every node. Both timeouts gave the same waits in 16 pairs of runs, since work is free there and no stall is an outlier.

**Fix.** A watcher allows its peers a quarter of the time that it has itself lost in the last 15 s, up to eight timeouts, counted in its own ticks. That holds for elections, verdicts and the move of a silent shard.
Each stall counts for no more than the third longest, so one long pause changes nothing. With fewer than eight stalls, voters are as patient as before.

| The same run on real nodes, on a busy machine | Longest stall | New leaders |
| --- | --- | --- |
| Before | 9.0 and 20.7 s | 2 and 3 |
| Before, with timeouts of 10 s | 3.0 s | 0 |
| After | 4.9 and 7.5 s | 0 |

The machine's load average was 90 to 100 for 9.0 and 3.0 s, and 120 to 160 for the others. What remains is the backlog: the work did not fit. Nothing was lost in any.

**Test.** `StarvedVotersTest.nothingMovesForAStallOfSecondsWhileAllKeepRunningLate`.

**Cost.** While its watchers are starved, and for up to 15 s after, a frozen node is replaced later. One whose process has ended is replaced at once.
