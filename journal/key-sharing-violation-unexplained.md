# One overloaded run of groups that share keys reported a broken promise, and its record was lost

**Found by** a run of the benchmark on a draft ([361](filtered-reads.md#361-three-hundred-clients-of-single-messages)).

**How it showed.** The run counted a violation, and printed no example.

**Cause.** Unknown. The benchmark could end while keys were on their way between members, and so count their messages as unread. e5f85d8 changed that, but it was never confirmed as the cause. Several faults that made members skip messages have been found and fixed since, and any could have been it.

**Not reproduced.** In three simulated seeds, six members join one group a second apart while every node and member is starved, and one is killed. Every message is delivered unchanged, and the first deliveries of each key are in order. The benchmark's run was not repeated.

**Test.** `OverloadedReadersTest.aGroupThatSharesKeysMissesNothingAndKeepsEachKeysOrderWhileAllAreStarved`, which passes.
