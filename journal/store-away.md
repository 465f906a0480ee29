# Going on while the store is away

## The problem

One lookup that needed the object store failed a whole question to the index. That stopped [a consumer's other partitions](bugs/bucket-away-stalls-kafkas-other-partitions.md)
and hid [every group's lag](bugs/bucket-away-hides-every-groups-lag.md). It was enough that [the indexer's node alone](bugs/crash-one-node-cut-from-store-stops-kafka.md) could not reach the store.
The options below were weighed by reading the code. Only the chosen ones were built.

## One node cannot use the store

| Option | Verdict |
| --- | --- |
| Move its shards | Publishers pay for a fault of the archive, and shards would wander while the store is away for all |
| Send the indexer's searches to another node | It needs a request for each kind of search, and does nothing for [a wrong endpoint](bugs/bucket-wrong-endpoint-says-missing.md) |
| Check the store by its latest files, as archivers do | A small archive whose files are really gone would be called unavailable for ever |
| **Read the object's bytes through another node** | Chosen, in `RelayedReads`. It lies below every reader and search |

A node asks up to four others, stays with the one that answers, and tries its own store every two seconds. It believes "no such object" only from a store that has given it one before, or from most nodes.

## No node can

| Option | Verdict |
| --- | --- |
| A question for each partition | A wide fetch would cost thousands |
| Bounds once the store is known to be away | A silent store is known only after ten seconds |
| **A question says how long it waits for files** | Chosen. A late lookup gives a place with bounds, and its search goes on for whoever asks again |

Only fetches, Java's requests for the earliest offsets, and lags that are shown to people ask in this way. Whatever deletes, or tells a reader of a loss, still waits.

A first version let every fetch stop waiting. One with nothing else to serve then came back empty while a slow search ran, so such a fetch now waits as before.

## Which store a cluster uses, as of 0.6

A store becomes the cluster's once most sequencers and archivers name it. Until it has a file, they can still name another, or none. A node with another `archive.url` does not use its store. An archiver whose store has none of the latest files stores nothing, and others do its work.
They also stand in for one that cannot reach the store. Such nodes read files through the others.

- While the store is away, readers below `local_start` wait. So does a reader that passes over a compacted topic's tombstones or floors, since the log still has their values. The others go on, as do a Kafka consumer's other partitions. The lag of a group that waits is an upper bound.
- One reader of very many kept topics can need more than a server's [memory for it](bounds.md#the-archive). It then fails, and is told to read fewer. That takes at least 24 large topics, if all nodes have the same memory and messages are small.
- A request fails after 10 s of silence. If a page of the list of files is missing from the store, the archive is stuck until it is back, or an operator recovers.
