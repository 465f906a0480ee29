# When all voters were short of processors, the lead kept changing

**Found by** the audit on four cores, where it changed 158 times in 7 minutes ([380](fault-tests.md#380-auditing-what-happens-at-the-trim-point)).

**How it showed.** In the simulator five voters each stop for 400 ms in about 900, out of step. In the minute after the first 30 s the lead changed 14 times, though no voter would lead any better. It cost time: no wrong answer was seen.

**Cause.** A voter stood for election after at most `root.election.timeout` of silence, though it was as often silent itself. The back-off for leaders in quick succession ended as soon as one had lasted 5 s.

**Fix.** A voter measures its own stalls (`OwnStalls`). After three of 75 ms or more within 15 s, it allows its peers twice the third longest, up to 2 s: as a follower, as a learner, as a leader that waits for echoes, and before it replaces a silent connection. A voter that runs well waits no longer than before, so a leader that is starved alone is still replaced.

**Test.** `StarvedVotersTest`. With stalls of 400, 600 and 900 ms, three and five voters and three seeds each, the lead changed at most once in a minute.

**Cost.** While most voters are starved, and for 15 s after, a frozen leader is replaced after up to 2 s. One that has ended is replaced at once. Nodes that stall for longer than `failure.timeout` are still declared dead and join again. The audit's run on four cores was not repeated.

**Tried and failed.** At first the stalls were forgotten when a voter started again from the leader's image, which starved voters often do. With stalls of 600 ms the lead then still changed 30 times a minute.
