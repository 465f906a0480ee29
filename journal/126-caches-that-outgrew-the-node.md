# Caches that outgrew the node

`audit/run --scenario f2-heavy --seed 828793` stopped a node with 1 GiB of buffers, which is the default on a machine of 2.5 GiB.
A probe at `7866bba` showed why, in MiB:

| Moment | Kafka's cache | Buffers in use | The allocator's pool |
| --- | --- | --- | --- |
| Steady load | 57 | 350 | 472 |
| Consumers catch up | 255 | 703 | 964 |

The cache for filtered reads may take 256 MiB as well. Nothing leaked: the two defaults were fixed sizes, and the pool keeps a
whole chunk of 4 MiB for any block that is left in it.

| Option | Why not |
| --- | --- |
| Catch the failed allocation | It fails on whichever thread comes next, such as a broker's |
| Evict when the pool is nearly full | Evicting a block seldom frees its chunk |
| Cut each default to a sixteenth of the buffers | Chosen. The scans' read-ahead shrinks with the cache |

That was not all. In the next run the relay stopped: each of its loops may have 64 fills, each 8 MiB ahead, outside the cache's
count. Closing fills above a budget would pull their bytes twice on large machines too, so their read-ahead is cut to fit instead.

A machine of 10 GiB or more keeps its caches' sizes. The cut is made where the process starts, so a simulated run does not depend on the
machine. It is a margin and not a proof: a node's bounds still do not share one budget.
