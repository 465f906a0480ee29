# Over a link with a round trip above 200 ms, Java's Kafka admin client could not delete one of Weft's own groups, or a busy group's old offsets

**Fixed.** Found by an independent test of [the rule for held calls](../kafka-late-changes.md), which caused it. Release 0.4 does not have it.

**How it showed.** At 300 ms, client 3.9.1 was refused 39 times, until its call timed out.

**Cause.** Both guards took 200 ms on a new connection for a silence. A repeat comes on a new connection, one round trip after `ApiVersions` is answered, so it looked as late as the first call.

**Fix.** They need a second's silence, as the guards of topics do (`Caller.mayBeGivenUp`). [A still slower link](kafka-java-admin-a-second-away-never-deletes.md) is left.

**Test.** `KafkaTimelyChangesTest.javasDistantClientDeletesOneOfWeftsOwnGroups` and `javasDistantClientRemovesTheOldOffsetsOfABusyGroup`.

**Cost.** These two guards no longer stop a call that was held for less than a second. Only a client with a shorter timeout has given that up.
