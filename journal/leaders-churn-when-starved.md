# When all voters are short of processors, the lead keeps changing

**Found by** the audit on four cores, where it changed 158 times in 7 minutes ([380](fault-tests.md#380-auditing-what-happens-at-the-trim-point)).

**How it showed.** In the simulator five voters each stop for 400 ms in about 900, out of step. In the minute after the first 30 s the lead changes 14 times, though no voter would lead any better. It costs time: no wrong answer was seen.

**Cause.** A voter stands for election after at most `root.election.timeout` of silence, however often that has deposed a leader that was alive. Only elections that find no leader back off. This is from reading.

**Open.** No fix was tried. A timeout that grows after each needless election would settle it, but slows the next real failover, and needs more testing than there was time for.

**Test.** `StarvedVotersTest.theLeadSettlesWhenAllAreEquallyStarved`, expected to fail.
