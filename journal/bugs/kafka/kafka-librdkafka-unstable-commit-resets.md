# librdkafka reset a partition whose committed offset could not be read

**Found by** reading librdkafka's source for [a like fault in ListOffsets](librdkafka-time-search-skips-to-end.md).

**How it showed.** While the group's shard was away for over 15 s, a consumer's assignment grew by `incremental_assign`. Its first partition was reset to the latest offset, past its commit. Its only error event said that the coordinator was loading.

**Cause.** The listener answers such an OffsetFetch with `UNSTABLE_OFFSET_COMMIT` and the offset -1. librdkafka sends the request again, unless its assignment has changed meanwhile.
Then it starts the partition from the offset in that row, and -1 means that there is no commit.

**Fix.** The row has the offset -1000, librdkafka's `OFFSET_STORED`, on which it asks for the commit again. It is given only beside that error, and the other clients do not look at an offset beside an error.

**Test.** `KafkaOutageTest.requestsAboutGroupsGetTheErrorsThatClientsRetry`.

**Cost.** None.
