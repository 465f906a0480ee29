# `weft groups list` took 47 s for 59,000 groups

**Fixed.** Found when `SmallNodeTest.theMostGroupsFitAndAreListed` ran out of its 180 s on a busy machine.

**Cause.** The command described each group, asked for its members' activity, and then had it described again with its lag. A description waits for a commit, and a node takes eight at a time.
So the list waited for about 9,000 commits in a row, however slow the disk made those. The question about members is new since 0.5.

**Fix.** The list, and the warning before a trim, ask for lags by name. Those answers bring the states of 32 groups, and two are under way. Only `--json` asks about members.

| 59,000 groups, four shared cores | Making them | Listing them |
| --- | --- | --- |
| Release 0.5 | 10 s | 34 s |
| Before, with a profiler | 12 s | 47 s |
| Now | 12 s | 18 s |

That test took 67 s beside other work, and now takes 18 s on a quieter machine.

**Test.** `LagsByNameTest`.

**Cost.** One more question for each 32 groups that have no lag, or while a node of release 0.5 answers.
