# 322. Who feeds epochs at 25 and 50 nodes

`ScaleTest` found the busiest node's bytes of epochs growing 3 to 4 times from 25 to 50 nodes, against a bound of 3. A count of each link, simulated, showed three causes.

| Cause | Change | Streams of the busiest of 50 nodes |
| --- | --- | --- |
| The tree filled one parent after another, so the first voter had 16 children besides its part of the top | A level is dealt out evenly, from the end of the one above | 12, then 10 |
| The leader fed each top node with a reader below it, and stripes wander faster under more load | The top follows the voters once the tree has a second level. It costs those readers one hop | 8 |
| Nodes that woke while the cluster formed, and needed no epochs, climbed to the leader for 5 s | They go back to sleep | 5 |

In one second of seeds 1, 10, 11 and 12 the growth is now 2.0 to 2.6. The test still sums several seconds and seeds. In one second of seed 1, two of its three readers drew the same index server, which
doubles that node's traffic. Any change that shifts the seed can do that.
