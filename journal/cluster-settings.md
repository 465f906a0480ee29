# Which settings may one node decide, and within what bounds?

## 135. Settings that belong to the cluster

At 2a076a4 each node read all settings from its own file. The root's leader trimmed by its own `retention.time`, so one added
node with `10s` deleted the whole log once it led, and one without the line stopped all trimming. `OddNodeTest` gives one node
another value and lets it lead or own the shards. All 13 of its cases failed before this change.

### Which settings

Every key was put to one question: does what is deleted, kept or refused depend on which node reads it?

| Keys | What one odd file did |
| --- | --- |
| `retention.time`, `retention.bytes` | Trimmed the whole log. The limit in bytes was a broker's own, but there is only one trim point |
| `publisher.expiry`, `name.expiry`, `kafka.group.expiry` | Deleted names and offsets wherever that node owned them |
| `batch.max.bytes`, `topics.max`, `shard.names`, `shard.publishers` | Lost or refused what other nodes took |
| `kafka.partitions`, `kafka.timestamp.lead` | Fixed a topic's partitions by who saw it first, or made a search by time miss records |
| `failure.timeout`, `repair.delay`, `voter.replace.after` | Changed how long the cluster stays exposed, by who leads |
| `relay.stripe.positions`, `relay.ring.size` | Relays rank each other by stripe, so two sizes could make two relays wait for each other (seen by reading only) |

`root.election.timeout` stays in the files. It is needed before there is a root to ask, and a wrong value in the root's state
could keep out the very command that corrects it. `faults` was checked at each join already. `shards` and `first.token.hash` are
read once.

### Where a value comes from

Only the last of these was built. Each of the others fails a case that is now a test.

| Rule | The case that it fails |
| --- | --- |
| The first leader's file, as for `faults` | Still depends on who leads. And voters' files need not have the brokers' or the listeners' keys |
| Refuse a node whose file differs | Files that work today stop working, and every live change strands all files |
| Always the largest value in any file | A node added without the line stops trimming |
| Files only at the creation, then the command alone | Editing every file and restarting, the only way until now, would do nothing |
| **Begin with the largest. Change when all files state the same, or by the command** | |

A missing line counts as the default when a value is first chosen, since that is what the node would have done as leader. Later
it counts as no opinion, so tidying the files changes nothing. After the command the files no longer count for that key: otherwise
an edit that is made and undone would bring back the old value, and delete by it.

Brokers with different `retention.bytes` were legal. The largest would fill the small disks, and the smallest could delete more
than before. So an upgrade keeps each broker's limit, as `retention.bytes.NODE`.

While a cluster is being upgraded, a leader of this release does not trim by time at all. A rolling restart hands the lead to
every voter in turn, which is exactly when an odd file would strike.

### Costs

A key must be chosen so that larger is safer. The values are a fact of the view, so nodes follow them with no polling, and the path
of a batch reads plain fields. The root stores each distinct file once, not once for each node.

## 137. Host names with several addresses, and timeouts that break a node

### Names

At 2a076a4 only a name's first address was dialed, and the JDK kept it for 30 s. All three cases of `HostNamesTest` failed.

| Option | Why not |
| --- | --- |
| Take the next address at each dial, and rely on retries | `weft status` and pings try once |
| Move the waiting frames to a new socket when one fails | A connection is bound to its socket from the start, TLS included, and that is the path of every batch |
| Netty's DNS resolver | Passes over the system's own lookup, such as `nsswitch.conf` |
| **Race empty connections, then dial the winner** | |

This costs one more TCP handshake for each connection, and only for a name with several addresses. Racing alone always picks the
same host if it accepts connections and then hangs, so each dial also starts one address further on. The cache's time is a property
of the whole JVM. Weft's own processes set it to 1 s, and the client library leaves an application's alone.

### Timeouts

`failure.timeout=unlimited` and `root.election.timeout=unlimited` were accepted, and the node then never worked. To find the rest
of the kind, `ClusterSettingsTest.withExtremeDurationsTheClusterStartsAndOutlivesANode` takes every duration setting at the least and the most that it accepts, starts a cluster and
restarts a node. Before the change it did not end within 100 s, and its log showed the lead being handed round and round.

Four settings got bounds. The search for a leader was paced by `failure.timeout` too, and is now capped at 1 s, which lets that
setting go up to an hour. For the election timeout 1 minute was tried first, but a restarted voter then took over a minute to vote
again, so the bound is 30 s. A new duration setting is covered by the test without being named in it.

## Rare cases, as of 0.6

The files that count are those of the nodes that use a key: the brokers for `retention.bytes`, the nodes with the `root` role for `retention.time`, the listeners for Kafka's keys, and so on.

| When | The cluster takes |
| --- | --- |
| The cluster is new, or the first node that uses a key joins | The largest value in the files, which keeps the most. Until the first message, a node that joins can still raise it. A missing line counts as the default, unless all the first voters, and at least three, have that line |
| A cluster of release 0.1, which had no such settings, is upgraded | The largest value, once every node that uses the key has started. A missing line counts as the default. Each broker keeps its own `retention.bytes`. With Kafka listeners, changes to topics and trims wait for `kafka.partitions`: start or remove every listener, or set that key |

- `voter.replace.after`: a voter's absences add up until it has stayed for as long, so one that keeps crashing is replaced too.
- `faults`: a node with another value is refused, until `weft admin faults` has [changed f](../docs/operations.md#change-f). From then on it is ignored. If the first voters differ, a new cluster takes the highest value or does not form, and those with less say why.
- `root.election.timeout`: it is needed before there is a root, so each voter has its own. Keep them equal, or a voter with a longer one soon loses the lead.

A drained node serves Kafka's clients only while no other listener is up. For a drain, a broker whose disk is full or has failed counts as down. A machine whose last broker is drained no longer counts, so with fewer than f+1 machines left, copies share one.
A member whose seeds are all gone waits until the leader calls it at its last address.
