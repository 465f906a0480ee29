# With one node hung, new readers that begin there wait a minute and fail

**Fixed.** Found by an independent test of the Python and Node.js clients.

**How it shows.** Six of 20 readers in Python, and three in Node.js, failed as `unreachable` after 60 s, while two nodes served the topic.

**To stage it.** Pause one node of three, and open readers without `follow` in a client that has all three addresses. If the node is killed instead, all pass.

**Cause, from reading the code.** Such a reader gives its first node 60 s to answer. That equals the default `timeout`, so no time is left for another.

**Fix.** A node has 10 s to begin its answer, unless all others have been tried. Then it has the minute, which a long search may need.

**Test.** "a reader passes a node that names no history, or is silent", in both clients' tests.

**Cost.** A read whose first message takes over 10 s to find is begun at each node in turn.
