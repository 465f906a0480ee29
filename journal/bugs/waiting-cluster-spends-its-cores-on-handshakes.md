# A cluster that waited for a voter spent its processors on handshakes

**Fixed in part.** Found by `StartWithoutCommandTest`, whose publishers give up after 30 s, on starved processors. They were told so, and nothing acknowledged was lost.

**Cause.** With TLS, each of four waiting nodes took a fifth of a core, and one client over a third. On two cores that left less than half for the operator's commands and the start itself.

| What | Before | Now |
| --- | --- | --- |
| Every part of a client dialed again by itself at nodes that turned it away | 100 connections a second from one client | The transport answers with the node's last refusal, for a quarter of the time for which it has refused, and at most a second |
| Each search for a missing voter closed the sessions to all the others | A new handshake with each, inside a survey's 500 ms | Those stay whose voter has answered at the address that the log has for it |

On two cores that other programs shared, the test's outage with TLS took 33 s before, and failed. It took 23 s after. Those are single runs.

**What is left.** The outage is now mostly cold JVMs. A search still opens connections of its own, and `start-without` polls. [Since then](../reconnecting-crowd.md) those connections resume their sessions, a survey that times out keeps its handshake, and a node starts with a second less of processor time. The outage on two cores was not timed again.

**Test.** `DialBackoffTest`, and `StartWithoutCommandTest`, which is unchanged.

**Cost.** After an outage, a client can reach a node later by a quarter of the outage, and at most a second. Nodes always dial, since they judge each other by the answers.
