# Output to a full disk exited with 0, a standby never ended, and a wrong cluster.id stopped no node

**Found by** an independent test of administration.

**How it showed.** `weft publish --acks > /dev/full` succeeded. `weft read --group` behind a member that follows ran for ever. A
node with another `cluster.id` only logged a warning.

**Cause.** `System.out` and `PrintWriter` hide errors. A standby's position moves only with a new assignment. The handshake turns
such a node away before the root can refuse it, and an address of another cluster counts as dead.

**Fix.** `StandardOutput` keeps the errors of `System.out`, and every command fails on one, except for a closed pipe. `publish`
stops reading then. A `read` with no keys asks for the group's position after each poll. `SeedCheck` stops a node that has not
joined, once all its other seeds turn it away.

**Test.** `CommandFaultsTest`: `outputThatCannotBeWrittenIsAFailure`, `aStandbyStopsWhenItsGroupHasPassedTheEndThatItFound` and
`aNodeOfAnotherClusterStopsWithTheCause`.

**Cost.** A node that has yet to join calls each seed every 5 s. One that starts while all its seeds' addresses belong to another
cluster stops.
