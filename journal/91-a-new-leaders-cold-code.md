# A new leader's cold code

## The problem

At 550,000 messages/s a new leader of the root took 23 to 89 ms from its election to its first move of a shard, though a commit
takes about 5. Two nodes that had led before took 3 and 10 ms. A log of class loading showed why: the root's loop loads and links
about 170 classes and lambdas between the election and the planner's first turn.

## Options

| Option | Result |
| --- | --- |
| Load the classes at the start | Tried in [68](68-one-core.md). Most of these are lambdas, which only running them links |
| Lead once in rehearsal, at the start | Not built. The leader's parts write segments and send to stores, so each would need a stand-in |
| Start the planner, the catalog's and the archiver's work later | Not built. It is about half of the cold time, and it would come back as a second, shorter stall |
| An archive of classes from a training run | Measured, below |

We merged the class lists of all nodes of one `bench/failover`, and dumped them on JDK 25 with `-XX:+AOTClassLinking`. The archive has 34 MB.
Then we killed the leader of a fresh cluster at 400,000/s on tmpfs, five times each in turn, on a machine with a load of 20 to 36.

| Median (range), ms | Without | With the archive |
| --- | --- | --- |
| From the kill to a new leader | 89 (68 to 131) | 60 (47 to 91) |
| Longest wait of a publisher | 191 (120 to 291) | 137 (106 to 217) |
| Longest wait of a reader | 153 (106 to 233) | 108 (92 to 180) |
| `weft cluster up` | 3,046 (2,763 to 3,243) | 2,379 (2,095 to 3,746) |

The election was quicker in every pair, by 8 to 40 ms. The stall was shorter in four of five, two of them barely, and its ranges overlap.

## The choice

It is not in the product. The launcher's own way of listing classes, from a command's first run, would not help: a node that has
never led has never loaded them. So a package would have to ship a list from a cluster that is trained under faults at every build, and
each machine would have to dump it for its own JDK. That is much plumbing for perhaps 30 ms of a stall that meets its aim.
