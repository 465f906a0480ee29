# How do Kafka's groups work without a lasting coordinator?

## 52. Kafka's groups on named offsets

### The problem

Kafka's classic protocol needs a coordinator, and listeners can disagree for a moment about which one that is. A deposed or
paused coordinator must not store an offset after a partition's new owner has read it. Weft's own groups divide 256 key slots
and cannot carry a client's assignor. What the core offers is named offsets under a fence that only rises.

### Options, on paper

| Option | Why not |
| --- | --- |
| The generation as the fence | Two coordinators can reach the same generation. A delayed copy of a commit can also undo a later one under the same fence |
| The coordinator in the shard | The core would learn Kafka's protocol |
| Members in the listener's memory only | Every change of coordinator would refuse the commits in flight and rebalance, so records would be consumed again |

### The choice

The fence is a term, a node id and a count of writes. A coordinator stores a higher term, then reads, and then writes one merged
commit at a time. That is a register with one holder, and the table of topics uses the same one to create a topic exactly once.
The members and their assignments are stored with the offsets before they are handed out, which is both the barrier behind
earlier commits and the state that the next coordinator resumes from.

`weft-kafka/interop/run --kills 6 kills` killed each of three nodes twice under `VerifiableProducer` and two
`VerifiableConsumer`s: 273,031 records, and none was consumed twice.

It costs a commit for each rebalance, and one commit in flight for each group. Kafka's newer group protocol is not offered.

### Two holes, found by reading

Deleting a group forgot its fence, so a paused coordinator could bring it back. A deleted group now keeps its name and fence,
within its bucket's quota. One fence for all of a bucket's deleted groups would take no room, but would let one user's high
fence shut out another's new group.

Any client with the right to all groups could change the numbers of partitions. A right alone would not help on a cluster without
security, where everybody has all rights. So the shard itself refuses to change or delete what a reserved group holds.

## 127. A Kafka commit that was undone

Under flapping links the audit saw a `commitSync` time out, a later one succeed, and the partition then come again from the
earlier offset. The record does not say which way the old commit went. Reading the code gave three, all within one generation:

- It is read late from the abandoned socket.
- Both wait for the group to load, and a future runs its dependents last first.
- It reaches a listener that has meanwhile lost the group and got it back. A takeover keeps the generation.

| Option | Why not |
| --- | --- |
| Never move an offset back | Consumers rewind on purpose |
| Order by correlation id | Some clients count from 0 on each connection |
| A rebalance at each takeover | Covers only the third, and stops the group at every failure |
| Refuse all of a member's older connections | A client may use several, and a takeover knows none of them |
| Close an older connection when it moves an offset back | Chosen |

A client has been answered on a connection before it commits there. So an abandoned connection is older than the one that replaced
it, and than any takeover after the later commit. A real rewind costs at most one reconnect.

**Not covered**, as in Kafka: commits by consumers that are no members, since tools that reset offsets may not reconnect, and a
late commit that moves an offset forward after a rewind.

## Rare cases, as of 0.6

If a group's subscriptions and assignments pass 192 KiB when compressed, only the members are stored. They can then commit, and are told to join again.

A commit that ends a silence creates no group that may have been deleted during it: here, or after this listener let it go. For Java's client, which repeats a refused call, any time under another coordinator counts too.

Each listener regularly visits its groups, and stores with each one how long it has been unused. That count outlives coordinators, and neither a stopped cluster nor a step of a clock adds to it.
The listener deletes an expired group under its fence, so one that was paused cannot take a later commit with it.
