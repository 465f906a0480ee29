# kafkajs never recovered from a listener that had yet to reach its cluster

**Found by** an independent test with the real client. Release 0.3 has the same code.

**How it showed.** All nodes were stopped, and node 1 was started 45 s before the others. With default settings, 10 of 24 running producers then failed with "Broker not connected" for good, and all 24 that began in the gap.

**Cause.** Until its first answer from the root, a listener left connections in the socket's backlog. kafkajs's first request timed out there, and it then keeps such a socket as connected, with no versions.

**Fix.** A connection waits 1.5 s for that first answer, and is then closed, as a listener that has lost its cluster does.

**Weighed.** Closing at once would turn away the first clients of every start, since a listener's first answer can come a moment after the cluster is ready.

**Test.** `KafkaOutageTest.soDoesOneThatHasYetToReachItsCluster`.
