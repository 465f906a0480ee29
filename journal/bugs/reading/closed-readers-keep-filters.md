# The filters of closed readers filled the nodes, and the next reader hung

**Found by** an independent test of readers.

**How it showed** After 128 to 272 readers of 1,024 topics had closed, in clients that stayed open, a new one got nothing and no
error.

**Cause** A replica keeps 16 filters for each connection until it closes. Clients never say that they are done with one, and an
idle client closes nothing.

**Fix** `DefinedFilters` closes an idle connection that has not used its filters for a minute. While over half of `filters` is
spent, 2 s are enough, and a busy connection is closed after a minute with an unused filter. A client defines anew what it needs,
so this works for old clients and needs no new message.

**Test** `ReturnedMemoryTest.theFiltersOfClosedReadersMakeWay`.

**Cost** A new reader can wait about 3 s for room, and a client whose connection was closed prefers other replicas for 3 s.
Reasoned, not measured.
