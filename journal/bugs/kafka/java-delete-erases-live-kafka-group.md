# `weft.groups().delete` erased the offsets of a Kafka group that had running members

**Found by** an independent test of the clients.

**How it showed.** The deletion succeeded. The consumer restarted, fell back on the latest offset, and missed 100 records.

**Cause.** Only the command looked for Kafka's members. The shard counted Weft's alone.

**Fix.** The shard refuses to delete a group whose stored roster has members, so clients of every release are covered, with no race.

**Test.** `KafkaGroupNamesTest.itIsNotDeleted`.

**Cost.** No format changes. A consumer counts from when its listener has stored the roster, and until the listener stores that it has gone. It does not count if the bucket had no room for the list of members.
