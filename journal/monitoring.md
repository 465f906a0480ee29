# How is a cluster watched?

## 60. Where metrics and the web page are served

### The problem

Metrics, probes and a page must obey the same access rules as clients. A second port needs its own TLS, its own check that
it is not exposed by accident, and its own share of a local cluster's ports.

### Options

| Option | Built | Why, or why not |
| --- | --- | --- |
| A second port, with the JDK's HTTP server | No | It would repeat the TLS setup and the check of `listen` |
| The node's own port | Yes | A `HELLO` starts with a zero byte and an HTTP request with a capital letter, so one byte tells them apart, after TLS. The request then goes through the same `Gate` |

Nothing was timed for this choice.

### What it costs

- A firewall cannot admit Prometheus and keep clients out. Tokens have to do that.
- A connection serves one request, so each scrape and each second of the page pays a TLS handshake on the accepting loop.
- A node asks the cluster only while somebody watches, and shares one answer among all watchers for 0.4 s. Every node
  describes the groups when it is scraped, so that work grows with nodes times groups. It stops at 1,000 groups.
- Group names are filtered by the watcher's group right, which is also the right to reset them. A right only to look would
  have changed the stored form of users.

## 136. "Ready" is proven, not inferred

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

## Rare cases, as of 0.6

A node that has just joined is not ready until this holds:

| Who has just joined | Waits until |
| --- | --- |
| Any broker | No segment lacks a copy or a rack, but for copies on nodes that are down |
| The broker that joined last | Those copies are back too, or have been made again |
| The node with the root role that joined last | Each voter that is away has returned, or a spare has its seat |

Nobody waits for what cannot be done, such as a repair for which no broker has room. A disk that hangs counts once a write has waited for about 2 s and no other has ended. An idle broker writes every 5 s. `weft status` and the page list every member, so the root's leader serves those in turn, 50 a second in a cluster of 1,000. The page and `/metrics` answer 503 only while answers that
nobody has read fill [their share](../docs/memory.md#the-budget), which each holds for 10 s at most. `/health` and `/ready` need none of it.

A stage is slow if its mean is over 20 ms and four times that of the quickest quarter of the nodes, or over 100 ms whatever theirs is. It is named after 12 s of that, until at most 8 s
afterwards, and the alert fires a minute later. Every 250 nodes add as much again to the first two times. A new leader of the root starts counting afresh.

For `survives`, drained brokers and sequencers do not count, and a failure takes a whole machine unless all nodes are on one. With `racks.min=2` it also takes f+1 brokers outside each rack.

If the root has no leader, `status` prints what the node last knew and what it waits for, and fails. `root_leader` is then 0, and `end`, `survives` and
`under_replicated_segments` are -1. A voter is `up` if it has just answered. `absent_voters` has those that are silent or wait, or all of them if there are none such.

A standby's `role` is `primary`, `starting`, `standby`, `detached`, `promoted` or `superseded`. A warning's `kind` is `certificate`, `connections` or `retention`. In `start_waits`, node 0 stands for any broker.
