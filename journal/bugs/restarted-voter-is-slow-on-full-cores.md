# On full processors, a restarted voter takes 15 to 20 s to vote again

**Open.** Found by a benchmark of failovers. The next leader's death came within that time, and stalled publishers for 21 s. Nothing is lost.

**To stage it.** Run five nodes with f = 2 and `weft bench --rate 400000` on four cores, which carry a third of that. Kill a voter, and start it again.

**Cause.** We expected the surveys' timeout of 500 ms. It cost a tenth of a second. The rest is about 2 s of one thread's work after another, of which each gets a tenth of a core.

| Seconds after the start, in two runs | First | Second | What runs |
| --- | --- | --- | --- |
| It listens | 11.2 | 9.3 | The main thread loads 4,500 classes |
| It has compared its log with the leader's | 16.2 | 13.7 | `OriginCheck` replays the log, in cold code, beside all the roles that start once the node has joined |
| It runs the log | 16.6 | 14.1 | |
| It is seated | 20.4 | 15.5 | It replays the log again, and catches up |

In a session of its own, to which Linux gives a share as a whole, it listened after 6 s, and ran the log after 9 and 12. Under a light load it was seated after 4 s.

**Done.** A node with TLS no longer loads Bouncy Castle to read its key, which took 1.1 s of processor time.

**To try.** Until it listens, a lone node with TLS uses 3.7 to 4.0 s of processor time, and half of that goes to the JVM's second compiler. With that compiler's four thresholds ten times as high, it used 2.3 to 2.7 s. What that does to the main job's first minute was not measured.
[An archive of classes](../failover-phases.md) saves a third. The first replay's state could be kept for the second. Another order of the jars gained nothing.

A request to be admitted also has only 500 ms, and waits for a commit. In an audit on four full cores, a spare's timed out again and again. Its answer should count when it is late.

**Test.** None, since the simulator loads no classes.
