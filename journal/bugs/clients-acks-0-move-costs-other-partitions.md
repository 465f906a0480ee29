# When a listener stops, `acks=0` records are lost in partitions that never moved, at healthy listeners

**Fixed.** An independent test of the clients found it.

A producer wrote to 12 partitions while the leader of three stopped. The other nine lacked up to 37 records.

**Cause.** A listener refused the first batches of a partition that it was gaining, and closed the connection to say so. That dropped the other partitions' batches that were waiting or unread.

**Fix.** The listener closes only its own side. It goes on publishing the connection's batches with `acks=0` until the client has seen that, and closed too. Batches behind one that was refused as late count as no younger than it.

**Test.** `UnawaitedRecordsTest.norDoesOneForAPartitionThatAnotherListenerLeads`.

**Cost.** A client that never reads its socket no longer learns of the failure by its next write.
