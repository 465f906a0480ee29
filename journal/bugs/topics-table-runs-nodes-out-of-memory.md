# A table of topics within its stated limits runs a node of 1 GiB out of memory

**Open.** Found by an independent test of topics.

**How it showed.** With `topics.max=100000`, 99,000 topics with names of 245 characters ended a node.

**Cause.** Up to six roles of a node each held a whole copy of the table.

**Partial fix.** The copies share their records, through `SharedTopics`. Each keeps its own maps, since an indexer needs the table as of its own position.

**Test.** `FullTopicTableTest` passes, on one node. `TopicTableMemoryTest` is expected to fail: it shows the cause that is left, and not the crash.

**Cost.** A follower encodes each record twice, to compare it.

**What is left.** That was not enough: of three such nodes, one still ran out of memory once the topics had been created by messages. No share counts the table, and the root's own copy and its snapshots share nothing.
