# A node whose certificate has expired keeps its Kafka partitions, and status shows nothing

**Fixed.** Found by an independent test of release 0.5.

**Cause.** `Front.describe` offered every listener that was up and not drained. A node that could take no new connections lost only the lead and its shards. Nothing watched a certificate's end.

**Fix.** The leader's `DialCheck` now also takes in the listeners, 16 at a time. Those that get no new connections, in or out, are a fact of the view, `CutOffListeners`, and are offered only if no other is left.
Each node tells the root when its certificate or one of its issuers ends, and is listed too from then on. Status, the page, a metric and an alert name such a listener, and a certificate from 30 days before its end. All of it waits for format 6.

| Option | Why it lost |
| --- | --- |
| Only the dials | Built first, and the reproduction still failed. Nodes' dials got through after the end, most likely since they resume TLS sessions, which checks no certificate |
| A node leaves when its clock passes the end | One wrong clock, or one date on all certificates, would stop nodes that still serve. It also misses firewalls and file descriptors |
| Pass over the nodes in `SlowNodes` | That list has few places and only voters and sequencers, and a slow spell would move Kafka's groups |
| The node reports by itself once it has expired | It may have no connection left to report on |

**Tests.** `NewConnectionsTest.aVotersListenerIsNotOfferedUntilItHeals`, `norIsANodeThatOnlyListens` and `norOneWhoseCertificateHasEnded`, and `CertificateEndsTest`.
