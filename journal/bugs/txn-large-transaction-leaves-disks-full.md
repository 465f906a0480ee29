# A large transaction filled the disks unhindered, and they stayed full after its abort

**Fixed in 0.7.** Found by an independent test of transactions, with no fault and no retention.

**How it showed.** Beside a trickle of plain messages, a transaction grew until a disk of 600 MiB was full. After its abort the disk still held 536 MiB, and publishes were refused.

**Cause.** One plain batch gave a segment a mark. The guard then saw nothing that an abort would free, and it was right, since the segment stayed whole.

**Fix.** Brokers [thin out](../dead-bytes.md) aborted batches, and the guard counts what has no position in pinned segments. The same case now ends with 17 to 50 MiB on the disk.
The guard chose by the number of segments, which could hit a long, small transaction in place of the large one. It now weighs each one's own bytes too.

**Test.** `DeadBytesTest.aRunawayBesidePlainBatchesIsAbortedAloneAndItsRoomComesBack`.

**Cost.** A transaction that would take over half of a broker's free space is now aborted beside plain traffic too, as the manual says.
