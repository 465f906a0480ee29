# One kept message can make full disks impossible to trim, except by destroying it

**Open.** An independent record of clients under faults found it, in 4 of 4 runs.

**To stage it.** Give three nodes 100 MiB each, `disk.reserved.bytes=16MiB` and no object store. Publish one message to a topic with `retention.time=365d`, and fill the disks through another topic.
Have a Kafka group commit 500 partitions until status says that the reserve is used up, which takes about 600 commits. Or let another program take the free space. Every `weft admin trim END` is then withdrawn, and `--force` loses the message.

**Cause.** A trim waits for the archive's copy, which is made only once a trim is due. Its segments stop at half of the reserve (`AppendLane`), while epochs and checkpoints go on to a quarter (`DiskSpace.claim`). So commits take what the trim needs.

**Ways on,** none tried. A lower level for the archive would let compaction take the room of the index's samples, which a trim needs too, so only copies that a trim waits for should get it. Against another program, only room that was set aside helps.

**Test.** `TrimOfFullDisksTest` is expected to fail. It takes the free space as another program does.
