# Readers that had fallen behind a busy cluster stayed behind

**Found by** runs of the benchmark: on about 100 brokers ([342](../../reading-the-log.md#342-a-reader-that-is-behind-many-brokers)), and with 30 groups that share keys ([361](../../filtered-reads.md#361-three-hundred-clients-of-single-messages)).

**How it showed.** Readers stayed seconds behind, or fell further until retention took what they had not read. In the simulator, eight readers began 4 s behind as the disks began to stall for 40 ms in every 250. After 40 s they were 39 s behind, on links with no limit.

**Cause.** Late appends hold readers that catch up at their floor, which is enough for one or two of them. The budget learned what delay is usual only while background work was near the floor of repair, which is far lower. So noise that began while readers were behind was blamed on them for good.

**Fix.** Once a kind of work has gone on for 10 s, the delays that remain while it is at its own floor count as usual. Its rate then grows again, and still yields to any delay that this adds.

**What is left.** That this was the cause in the real runs is not shown: neither was repeated, and the first needs 100 machines. Readers that need more than the brokers' links or processors can give still fall behind. A replica filters a batch again for each member that is behind, and the simulator has no cost of processors.

**Test.** `OverloadedReadersTest.readersThatAreBehindCatchUpThoughTheDisksAreNoisy`, whose readers now catch up in 15 s.

**Cost.** Beside a replay of over 10 s, publishers may keep the delay that the floor causes. In four seeds of `BackgroundWorkTest.tenReplays` the p99 rose by 1.22 to 1.40 times, and by 1.21 to 1.40 before.
