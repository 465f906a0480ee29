# The metrics gave the lag of topics that the user may not see

**Found by** an independent test of the operator's tools.

**How it showed.** One user read with a group that names no topics, and so got those that it may read. Another, with the right to that group but not to those topics, saw no lag in `weft groups list`, but the exact count in `/metrics`.

**Cause.** The page and the metrics count every lag once, as the node, and then check each watcher against the topics that the group names.

**Fix.** For a group that names none, the node also asks whose rights it reads with. A user with the right to the group sees its lag only if it has the same rights to read, or may see every topic.

**Test.** `WebTest.aSecureNodeShowsEachUserItsOwnGroupsAndStrangersNothing`.

**Cost.** One more request for each such group in a scrape. A user whose rights to read are wider than the group's, but limited, sees that lag only in `weft groups`.
