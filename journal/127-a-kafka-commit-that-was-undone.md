# A Kafka commit that was undone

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
