# A table of topics within its stated limits runs a node of 1 GiB out of memory

**Fixed.** Found by an independent test of topics.

**How it showed.** With `topics.max=100000`, 99,000 topics with names of 245 characters ended a node.

**Cause.** Each role of a node held a whole copy of the table, a snapshot was held three times while it was made, and a refused registration was answered with every name. Topics that a message created passed the table's 32 MiB.

**Fix.** The root, its followers and the lanes share records and names. A snapshot is written into a buffer that grows by parts. A refusal carries ids, where it had names. In format 5 the 32 MiB hold for every new topic, and the share `topics` shows them.

**What failed.** Sharing only the followers' records left 227 MB live at 92,000 topics, and one node of three still ended.

**Tests.** `TopicTableMemoryTest` and `FullTopicTableTest`. The crash itself depends on timing, so the live heap of three real nodes was measured too: 105 to 115 MB with a full table, of long names or of 75 characters.

**Cost.** 100,000 topics fit only if their names average up to 47 characters, and 62,000 of the longest do. A table that 0.4 let grow further stays whole. A follower encodes each record twice, to compare it.
