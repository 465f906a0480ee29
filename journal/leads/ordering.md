# Leads about ordering

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| `admin reshard` returns early | Fixed | [The bug](../bugs/order-reshard-returns-early.md) |
| A cancelled drain brings a moved shard back | Fixed | [The bug](../bugs/order-cancelled-drain-brings-moved-shard-back.md) |
| A lost broker can stall a publisher for over 100 ms | Real, and not fixed | `FlowControlTest.aLostBrokerStallsNobodyFor100Ms` took 103 ms at 0bf8c530, and has passed since only because timing shifted. [The cause is known](../bugs/new-preferred-broker-is-flooded.md) |
| A close has 2 s, its wait in the queue included | Fixed | [The bug](../bugs/order-queued-closes-leave-identities.md) |
| A link to a shard is dropped before any late answer comes | Fixed | [The bug](../bugs/order-late-answers-never-arrive.md) |
| `admin move` to a slow node waits unexplained | Fixed | [The bug](../bugs/order-move-to-slow-node-waits-unexplained.md) |
| Open batches pass `bufferBytes` | Fixed | [The bug](../bugs/order-open-batches-pass-the-buffer.md) |
| With the list full, a leader with broken links cannot hand over | Fixed with [stalled work](../stalled-work.md) | `StalledWorkTest.aLeaderWithBrokenLinksTakesThePlaceOfANodeThatIsOnlySlow`. Sequencers that it has condemned still report it |
| Frequent moves keep publishers from expiring | Fixed | [The bug](../bugs/order-moves-keep-idle-publishers.md) |
| A refused batch of 16 MiB makes a disk full for small ones | True by reading, and kept | The writer never gives that batch up, so it needs the room. Small batches would take whatever a trim frees, and starve it. A disk counts as full at most 16 MiB early |
