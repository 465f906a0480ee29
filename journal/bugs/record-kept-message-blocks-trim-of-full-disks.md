# One kept message can make full disks impossible to trim, except by destroying it

**Fixed for disks that fill, and open if another program takes much room at once.** An independent record of clients under faults found it, in 4 of 4 runs.

**To stage it.** Give three nodes 100 MiB each, `disk.reserved.bytes=16MiB` and no object store. Publish one message to a topic with `retention.time=365d`, and fill the disks through another topic.
Have a Kafka group commit 500 partitions until status says that the reserve is used up, which takes about 600 commits. Or let another program take the free space. Every `weft admin trim END` is then withdrawn, and `--force` loses the message.

**Cause.** A trim waits for the archive's copy, which is made only once a trim is due. Its segments stop at half of the reserve (`AppendLane`), while epochs and checkpoints go on to a quarter (`DiskSpace.claim`). So commits take what the trim needs.

**Fix.** The log's oldest part is [copied before the disks are full](record-trim-of-full-disks-runs-out-of-reserve.md), so commits cannot take its room.

**What is left.** That copy needs some seconds after a broker's room has become short. Against a program that takes it all sooner, only room that was set aside helps, and any space that is freed ends the wait.

**Tests.** In `TrimOfFullDisksTest`, `whatATrimNeedsIsCopiedWhileTheDisksStillHaveRoom` passes, and `oneKeptMessageDoesNotBlockItWhenTheReserveIsGone` is expected to fail.
