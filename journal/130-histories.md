# Binding clients to a history

**Problem.** A publisher outlived its cluster, which was deleted and created again on the same ports. Identities counted from 1 in
every cluster, so its next batch passed for that of a new publisher with the same identity. The new one's own batch was then taken
for a repeat, and acknowledged with the other's position. Readers and groups went on at their positions in the other log. A
recovery of the root could do the same.

| Option | Why not |
| --- | --- |
| Clients greet with the cluster's id | A recovery keeps the id, and so does a cluster that is created again from the same files. Old clients send none |
| Check the history in the reply to `Describe` | Brokers, index servers and replicas are reached without asking again |
| Only the client checks the `WELCOME` | Requests are pipelined behind the `HELLO`, so a commit or a trim would already have taken effect |
| Both sides check in the handshake, and identities differ between histories | Chosen. The second half protects old clients |

**Identities.** A serial has 37 bits. Starting from the time of day fails when a cluster opens publishers faster than the clock
runs, or the clock is wrong. A random start in 2^35 gives an old publisher a chance of about one in 2^35 for each identity that its
slot has meanwhile. Within one cluster serials must rise, since a name's fence compares them, so a recovery adds 2^26 to 2^27.
That leaves room for about a thousand recoveries.

**When a client gives up.** Ending at the first node of another history was the first plan. But an address can pass to another
cluster while the client's own is well, and a node can lag behind a recovery. So a client asks the other nodes for 1.5 s first.
That also spared us an order among histories.

**Nodes that outlive a recovery.** The old check compared versions of the view, and missed a node that had only seen more epochs.
Emptying every cache in place would have tied each later cache to this rule, so such a node stops. That alone never ends for a voter:
it stops, the root waits again, and the next recovery stops the other. So `recover` asks for such voters to be restarted first.

**Further faults found.** Segment ids were given out again after a recovery, so a broker that came back late could hold other bytes
under a live id. They are now skipped. `accept.root.loss` rolled the log back without a new history, and now begins one.

**Kafka's clients** hold two ids that the listener chose, and both now tell the history. A producer's id has its serial, so one from before
a recovery is fenced; until then its retry could be told an offset that had been given up. A member's id names the history. An error in a
heartbeat would not do, since Java's client only logs it, so the member is asked to join again and fails there. Leader epochs would reach
consumers with no group too, but they make a client seek and carry on, and kafkajs has none. They were not built.

**Not covered.** Readers of release 0.1, and Kafka's consumers that have no group, cannot be told. A cluster whose disks are all rolled back together
cannot know.

**Cost.** 16 bytes in each handshake, one comparison for a descriptor, and one more call for a frame in the client.

`HistoryTest` stages both endings in the simulator. With real processes, a client of 2a076a4 against the new nodes ended with an
unknown outcome, and the log held only the new publisher's lines.
