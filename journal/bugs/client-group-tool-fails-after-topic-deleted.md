# Kafka's group tool failed once a topic was deleted

**Fixed.** Found by an independent test of clients and connectors.

**How it showed.** `kafka-consumer-groups --describe` and `--reset-offsets --all-topics` printed only an `UnknownTopicOrPartitionException`, and exited with 0.

**Cause.** A listing of a group's offsets had those of a deleted topic, and the tool asks for each listed partition's end.

**Fix.** A listing has only the partitions that exist. The others' commits stay, and count again if the partition comes back.

**Test.** `DeletedTopicsCommitsTest.aListingOfAGroupsOffsetsHasOnlyThePartitionsThatExist`.

**Cost.** None.
