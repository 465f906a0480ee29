# After a forced trim, a Kafka group's exact lag left out archived records that it had yet to read

**Fixed.** Found by an independent test of the fixes for readers.

**How it showed.** The lag was exactly 10, and the group then read 28 records.

**Cause.** Counts begin after a topic's last loss. Only Weft's groups got a bound below it, although [Kafka's consumers read there too](forced-trim-hides-older-files-from-kafka.md).

**Fix.** A Kafka group whose next record lies before the loss gets the same upper bound, and `lag_is_exact` is false.

**Test.** `KafkaArchiveFaultsTest.aGroupsLagCoversTheFilesBeforeAForcedTrimsLoss`.

**Cost.** The bound includes the lost records.
