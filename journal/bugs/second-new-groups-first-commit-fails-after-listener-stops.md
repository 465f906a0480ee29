# After a listener had stopped, librdkafka's idle admin client could not set a new group's offsets

**Fixed.** An independent test of [the guard against held calls](kafka-held-change-on-open-connection.md) found it. No release had it.

**How it showed.** 6 of 24 calls failed with `_TRANSPORT`, on connections to healthy listeners. Their groups had never existed.

**Cause.** An absent group whose coordinator had moved during the connection's silence might have been deleted elsewhere. The listener closed the connection on that guess, and this client repeats nothing.

**Fix.** `KafkaCoordinator.mayHaveBeenDeletedUnseen` holds the guess against Java's client alone.

**Test.** `KafkaTimelyChangesTest.aNewGroupTakesItsFirstCommitAfterItsCoordinatorHasMoved`.

**Cost.** Another client's held commit can bring back a group that was deleted at another coordinator, as in 0.4.
