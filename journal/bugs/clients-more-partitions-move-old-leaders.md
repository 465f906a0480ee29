# Adding partitions moves the old ones to other listeners, and running `acks=0` producers lose records

**Fixed.** An independent test of the clients found it.

A topic grew from 6 partitions to 12. Three of the six got another leader, and a running producer lost 3 of its records.

**Cause.** A partition's place on the ring of listeners was its number divided by the topic's present number of partitions.

**Fix.** Existing partitions keep their places, and added ones fall between them by the golden ratio. The root marks such a growth from format 5 on, so listeners of both releases agree during an upgrade, and nothing moves at its end.

**Test.** `UnawaitedRecordsTest.addedPartitionsMoveNoOther`.

**Cost.** A topic that has grown is spread a little less evenly.
