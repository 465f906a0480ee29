# An admin's trim failed on a healthy cluster, and deleted the messages later

**Found by** an independent test of clients.

**How it showed.** A Kafka topic had a record every 200 MB, on a network of 50 Mbit/s. `weft admin trim` ended with "no answer to ChangeCluster in time", and 26 s
later the log was trimmed.

**Cause.** The node read all topics back to the quiet one's last record, which took longer than the client waits. Then it trimmed, though the client had gone.

**Fix.** It reads only the topics in doubt. After 1.5 s it answers that the log has yet to be read, and that request trims nothing any more. The reading goes on, and
the next request finds it.

**Test.** `TrimProgressTest.anAdminsTrimThatIsRepeatedGoesOnWithItsReading`.

**Cost.** If the reading takes over 10 s, the command must be run again. Each node that is asked reads for itself.
