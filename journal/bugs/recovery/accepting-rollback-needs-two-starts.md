# On nodes with all roles, a rollback cannot be accepted without many restarts

**Found by** two tests of the manual's steps on real processes.

**How it showed.** Three nodes had every role, and their root folders went back. Two stopped, as they should. One was then started with `accept.root.loss=true`, and the other without.
The third stopped as soon as the root had a leader, and the root waited again. It took two more starts before the loss was accepted.

**Cause.** Every broker that held forgotten segments stopped its node at every start, and with it a voter that the root needed.

**Fix.** Once the root has recorded the rollback, such a broker waits if its node has the root role, as brokers that cannot tell do already. It serves, stores and deletes nothing, and the log is stopped anyway.
So each node stops once at most. A folder that may be another cluster's still stops its node.

**Test.** `RollbackOfAllRolesTest`.

**Cost.** None.
