# After a switch, a Kafka group's member kept its partitions at the old primary, and a transactional producer hung

**Fixed.** Found by an independent test of release 0.6, with real processes.

**How it showed.** With a second member at the new primary, both processed every record. Java's transactional producer never left `flush()`.

**Cause.** The listener answered heartbeats from its memory, and did not watch the role. It told the producer that its coordinator was loading, which Java's client waits out without end.

**Fix.** A listener of a read-only cluster lets its groups go, answers heartbeats with `UNKNOWN_MEMBER_ID`, and refuses joins. `NOT_COORDINATOR` would not do, since Java's consumer then goes on fetching.
A transactional producer is sent to look for its coordinator, and that answer, the only one with a message, refuses it with the primary's address.

**Test.** `ClientsAtASwitchTest`.

**Cost.** Such clients no longer wait at a standby for a switch. Plain producers still do, until their timeout: a refusal for good could report a batch as failed that the old primary had stored.
