# `weft admin reshard 256` shut every client out of a small cluster, and could not be undone

**Found by** an independent test of the core.

**How it showed.** Three nodes with 1,024 file descriptors took the command. 20 s later they used up to 1,022 themselves, turned away every client and the operator, and in two runs of four two nodes stopped.

**Cause.** Each shard has connections of its own, and only the range from 1 to 256 was checked. A node could leave clients no place at all.

**Fix.** The leader refuses a number of shards that would take more than a third of the lowest limit, with f nodes lost (`ShardCapacity`). Fewer shards than there are now are always allowed, and a new cluster gets no more than fit. The lowest limit is a fact in the view, `FewestDescriptors`, which a node reports only when it knows better. A node also keeps places for 32 clients, out of its reserve if need be.

**What is left.** Nothing merges shards by itself. A cluster that has too many already, or whose limit is lowered or whose nodes are removed afterwards, can still run out, and a node that then cannot start a thread stops. Before format 3, and for a new cluster's first shards, only the leader's limit counts. Connections shared by the shards of a loop would remove the limit, and were not tried: they change the write path.

**Test.** `ShardCapacityTest`. On real processes the finder's case is now refused, and its control of 16 shards works. With 34 shards and a node killed, the others used 328 and 320 descriptors. With 220 shards and the limit then lowered to 1,024, the nodes used up to 992, and the operator got in and went back to four. Only that run tests the places for 32 clients.

**Cost.** With 1,024 descriptors, three nodes at f = 1 take 34 shards, though 128 worked while idle with no node lost. One new fact and root command, from format 3.
