# A topic with `retention.bytes` kept less than that

**Fixed.** An independent test later showed the same with no fault: [its file](../record-sized-topic-hidden-early.md) has the cause, the fix and the test.

`audit/features --seed 70134` at e2931560 failed in its cluster with f = 1, which keeps the archive on the brokers. Three earlier runs and the cluster with f = 2 passed.

The topic has four partitions and `retention.bytes=2MiB`. The last reader began at its start, and passed 459 acknowledged messages, from position 155,150 on, that the limit should have kept.
It got 7,272 messages with 7,233,501 bytes of values. With the audit's allowance of 128 bytes for each, that is 8.16 MB, where four partitions should keep 8.39. So the shortfall does not rest on how the checker finds partitions.

The faults just before it were a start without a voter, a resharding, two kills and a disk that was rolled back.

Each partition was read without a gap from its first message on. Partition 0 kept 1.46 MB of values, and the others 1.88 to 2.01. So its floor, at about 166,260, seems to have been set too high.
`SizeWatch` takes floors from the topic index's `KEPT_BYTES` lookup, which is where to look first.
