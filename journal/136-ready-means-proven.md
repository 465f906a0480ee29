# "Ready" is proven, not inferred

At 2a076a4 the cluster was ready if it had a leader, a live owner for each shard and f+1 brokers that were not full. Five nodes
at f = 1 were killed and two came back empty. Status, `/ready` and the metric all said ready, and no publisher could open: an
owner was alive, but could never load its checkpoint. The catalog did not call that segment lost, because it was still closing,
which needs the very shard that could not start.

| Option | Why not |
| --- | --- |
| Count such segments as lost | Covers this cause alone. An owner can also be cut off from the copies, or get no slice granted |
| Watch each shard's grants at the leader | An idle shard with few buckets proposes only every 10 s |
| Publish a message | Takes a position, and there are no fillers |
| Each node probes the shards | 1,000 nodes times 256 shards for each round of `/ready` |
| **The leader probes each shard, while somebody asks** | |

The probe closes a publisher that cannot exist. Like every final answer, the reply waits for a commit in that generation, so it
tests loading, proposing and granting together. Nodes of the last release know the request. A proof counts for half a second, and a
status waits up to 600 ms for one, so a shard that moves does not make `/ready` flicker (`ReadinessTest.aClusterAtWorkIsAlwaysReady`).

The same test found a second case: brokers whose syncs all fail were counted, since only "full" was looked for. A broker whose
append has failed now has to sync a small file before it says that it has room. An epoch log that cannot be written is named too.
