# Where the voters are far apart, conditions that are too old are refused at about one a second

**Open.** Found while [another bug](put-off-condition-ends-unknown.md) was traced. It costs time only.

**How it shows.** In the simulator, 500 calls of one client name a position that has been trimmed. With no delay all are refused within a second. With 100 ms on each frame between voters, 35 are refused in 30 s, and the rest wait until their turn or their timeout.

**Cause.** Each call opens a reader of its key, and a client runs eight of those at once. An opening below the log's start asks several questions in turn that each wait for the root, the last being whether its slot has lost anything. A node works on two of those at once.
With 16 at once, 77 calls were refused in 30 s, so neither bound alone is the cause.

**What would end it.** One question for all of a client's waiting calls, with an answer for each slot. That was not built.

**Test.** `OldConditionsTest.tooOldConditionsAreRefusedSoonThoughTheVotersAreFarApart` is expected to fail.
