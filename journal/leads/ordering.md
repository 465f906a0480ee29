# Leads about ordering

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| `admin reshard` returns early | Fixed | [The bug](../bugs/order-reshard-returns-early.md) |
| A cancelled drain brings a moved shard back | Fixed | [The bug](../bugs/order-cancelled-drain-brings-moved-shard-back.md) |
| A lost broker can stall a publisher for over 100 ms | Real, and not fixed | `FlowControlTest.aLostBrokerStallsNobodyFor100Ms` took 103 ms at 0bf8c530, and has passed since only because timing shifted. The peak came 200 ms after the broker was declared dead. Repair on nearly full links is the suspect |
