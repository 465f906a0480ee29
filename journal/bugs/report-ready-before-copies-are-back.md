# `/ready` let the next node go before the copies were back

**Found by** an independent test, after reports of the same in other systems.

**How it showed.** Three nodes were replaced by empty ones in turn, each once all were ready, as the disruption budget allows. With a slow repair, 11 and 34 segments lost every copy.

**Cause.** `/ready` looked only at the node's vote and at whether a publish would succeed.

**Fix.** A broker that has joined is not ready until the leader reports, from a view that has this incarnation, that no copy is missing. See `ReturnGate`.

| Option | Why not, or why |
| --- | --- |
| Every node is unready while copies are missing | One lost node takes all out of service |
| A second path for restarts | A disruption budget knows only readiness |
| The new node waits until nothing is under-replicated | After a full restart with one node down, all would be unready for the whole repair |
| **It waits for all but the copies on nodes that are down** | Those nodes are unready themselves, and hold the budget |

That was [not enough](ready-ignores-replacement-under-new-id.md) for a replacement under a new id.

The node asks by itself until its gate has opened. Otherwise a first probe that came during another node's repair would find it unready too.

**Test.** `ReturnGateTest`.

**Cost.** A broker that restarts while another is being refilled waits for that too. A copy that is damaged on a running node makes nobody unready, and is repaired at once.
