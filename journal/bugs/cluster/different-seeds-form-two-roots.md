# First voters with different seeds formed two roots, which gave positions twice

**Found by** a reading of the cold start. It was then shown in the simulator.

**How it showed.** Nodes 2 and 3 were initialised with three seeds, and nodes 1, 4 and 5 with five. The cluster formed and said that it was ready. When 2 and 3 were
cut off from the rest, each side acknowledged a message at position 0. The same happened with two lists of three that shared one node, if that node restarted early.

**Cause.** `weft init` makes a voter's first log from its own `seeds`. All first logs have one term and one index, so a cold start took them for equal, and each
voter ran on its own. They then counted majorities among different seats.

**Fix.** Until a leader has written to a log, a voter takes its seat only if no witness shows a log with other seats. It waits otherwise, and status and its log
name the lists. `weft admin recover` does not override this. Both rounds must show the same logs, since `weft init --running` hands them out while the rounds go on.

The rule is right because two such rounds show what the witnesses held at one moment, and only an operator who initialises a node again replaces its first log. A start needs a majority of its witnesses
to hold its log, and the rest to hold none. So two lists cannot both start if the one's majority has a node that the other names.

**Test.** `DifferentSeedsTest`. The demand on both rounds is reasoned, and has no test of its own.

**Cost.** Lists that differ only in how they spell an address are refused too: nothing tells those from two machines with one node id. A cluster that has formed is not affected.
Lists that share no node with a log still form two clusters, as they would with two ids. Those have different histories, which clients and folders tell apart.
