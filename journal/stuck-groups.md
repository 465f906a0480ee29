# What gets a stuck group going again?

## The problem

A trial of release 0.5 as a pool of workers lost nothing, but could not be run. A worker that hung kept its keys, and its standbys did 0 of 900 jobs in seven minutes. Members were random ids, so
nobody could tell which process to end. One poison message crashed workers 235 times in a minute while the page said "healthy". The only way past it was a reset, which raised the lag from 2,340 to 19,989.

## A member that hangs

| Option | Verdict |
| --- | --- |
| The client leaves by itself after the timeout, as Kafka's does | A lone slow member would lose its work for nobody's gain, and vanish from the description just when an operator looks for it |
| The shard times a member by its commits | It would cover 0.5's clients. But a member of a quiet topic commits nothing, and neither does one that stores its own positions |
| A recorded state "hung", which the balancer passes over | It needs a new record, a new rule in every replay, and a way back |
| **Heartbeats say that the member is hung, and the shard drops it once another could take over** | Chosen. It is the old record of a leave, so it works during an upgrade, and an eviction is the same |

Names and times are not recorded. A heartbeat brings them back within 250 ms of a failover, and costs about 40 bytes more for that.

**What counts as a poll.** The first idea was the time between calls of `poll`. But `weft read` hangs *inside* a poll, in its handler, and a poll that waits an hour for messages is healthy. So waiting counts, and so does each
message that a handler is shown. A commit counts if it differs from the last, which spares a program of 0.5 that works through a large poll and commits as it goes. An event loop polls only when it is woken, so the heartbeat wakes it once it has been idle for a second.

**A wrong guess.** Every dropped member was at first made to wait for a poll before it joined again. Two fault tests showed that programs can see the difference after a mere pause. Now only a member waits that was dropped while its lease held.
