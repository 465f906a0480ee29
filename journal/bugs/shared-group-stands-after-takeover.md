# Groups stood short of the end after half their members had left

**Not reproduced, and the cause is not known.** It cost time. No message was passed over or lost.

**How it showed.** On separate machines, with twelve relays and more load than the brokers could take, two `weft bench` processes shared four groups on each of twelve topics. When one process had finished, the other's members took over its slots.
In 3 of 12 pairs in one run, and 4 of 12 in another, those members or their groups' commits then stayed below the end for the whole drain of 10 s. Both runs came before heads were placed by crowds.

**What the records show.**

- Five of the seven pairs had delivered every message exactly once to each group. Only a position or a commit was missing.
- The other two lacked 9,095 and 3,417 deliveries, which is under 0.1 s of their topics' load. Of those messages, 492 and 59 reached none of the four groups, which points at a server that they shared.
- The first guess was that members stood 150,000 positions short. That figure is the report's `undelivered` for each group, which for a member that gives up counts its process's messages that it did not read itself. How far short they stood was not recorded.
- In two pairs the remaining members read all slots for a second, and stopped only where their topic's messages ended.

**Tried, with no stall.**

| Where | What |
| --- | --- |
| The simulator, about 100 seeds, on the code of then and of now | 1 to 10 relays, up to 16 groups of 4, delays, and topics that end up to 1.5 s after the leaves. Some had thin links at the brokers, and retention |
| `TakeoverUnderOverloadTest`, 60 seeds | 2 to 4 relays, members that share clients, nodes that are starved, slow or on thin links, and topics that end one after another |
| Real processes on one machine, 16 pairs | Two relays, 12 MB/s for each topic, and one process that ends 0 to 2 s before the other |

Reading the code found one wait without a bound that would look the same. An index server that has skipped epochs waits for the epoch log to store them, and sends heartbeats meanwhile. Nothing shows that it happened there.

**Next time.** `weft bench` now logs each member that gives up, with its slots, its position, its group's commit and the end.
