# With acks=0, records for the right leader were dropped at any time after their partition had moved

**Found by** an independent test of Kafka's clients.

**How it showed.** 20 s after a node had stopped, the next record of every moved partition was lost.

**Cause.** A batch was refused if its connection was older than another listener's last write. That relies on a retry, and `acks=0` has none.

**Fix.** Such a batch goes by where the log ended a second ago, counted in the listener's own ticks. So what a listener finds in its sockets after a
pause is still refused.

**Test.** `BatchOriginTest` covers the rule. No test in the suite stages the move itself: that was checked on real nodes.

**Cost.** Reasoned: a record with `acks=0` that the network holds up across a move and back can land after later ones.
