# Replacing brokers under new ids behind `/ready` loses messages

**How it showed.** Three brokers were replaced in turn, each by a node with a new id, as soon as all running nodes were ready. That took 1.3 s each, before any repair. Then no disk had the messages.

**Cause.** The gate excuses copies on nodes that are down, so that one dead node takes no others out of service. A replacement under a new id leaves its predecessor down for good.

A second loss lay behind it. The old node's vote moves only after `voter.replace.after`, so a rollout that had waited for the copies took the root's majority.

**Fix.** The broker that started last also waits for the copies of nodes that are down. The node with the root role that started last waits until a spare has the seat of each voter that is away. See `StartWaits`.

| Option | Why not, or why |
| --- | --- |
| Only a new id waits | It may restart during the repair. An old id that restarts beside a dead node lets the next go too |
| Every node that has just started waits | After a full restart with one node down, all are out of service for the whole repair |
| **The last to start waits** | One unready node holds up a rollout, and the others serve |

**Test.** `ReturnGateTest`. Its case of a broker that restarts beside a dead node asked for 200 at once, which is this bug. It now asks for 200 on the running nodes, and on the restarted one when the repair has ended.

**Cost.** A replacement under a new id takes `repair.delay` longer, and a voter's takes `voter.replace.after`, unless the old node was drained.
