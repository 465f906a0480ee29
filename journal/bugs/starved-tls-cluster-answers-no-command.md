# On starved processors, a cluster with TLS answered no command

**Seen twice, and not traced.** Nothing was lost.

**How it showed.** The audit's `f1-tls-heavy` at seed 816340, on four busy cores, got no status from the leader for 90 s. Release 0.6 passed that step there, in one run.
And at a load of over 100 on 32 cores, a command of `ClusterCommandsTest.initMakesASecureClusterWhoseNodesStopCleanly` got no answer in time from its new cluster.

**A guess.** [Clients' handshakes now rest](../reconnecting-crowd.md) while a node admits nobody, and starved handshakes may make those rests add up. It may also be only the load.
