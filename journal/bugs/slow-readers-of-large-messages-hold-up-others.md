# Slow readers of large messages keep readers of small ones waiting

**Fixed.** Kafka's half was a stated limit (row 22 of [the records](../records.md)). A new test of mixed clients on the smallest node found HTTP's half.

**How it showed.** Eight clients of each protocol read messages of 8 MB at 256 KiB/s. An HTTP read of three tiny messages then took 85 s, and a Kafka consumer did not get 10 MB in records of 100 kB within a minute.

**Cause.** One large message passes through an empty share, and then fills it for as long as its link needs. Everybody else waited in one line behind the slow.

**Fix.** A fetch's first record above 64 KiB takes its turn in a `FrameQueue`, on a share of its own (`RecordRoom`). Slow consumers get half of that, and the memory for responses stays free. Later records must fit into what is left. HTTP prints messages of up to 16 KiB also while the memory for lines is spent (`LargeLine`).

Spilling slow responses to the disk would end all waiting. It was not built: it puts the disk on the listener's loops, and needs gigabytes of a folder that may be memory.

**Test.** Both cases of `MixedCrowdTest` time out without the fix.

**Cost.** A listener's node may use 28 MiB of buffers beyond its budget, where each loop could pass it by one record before. A consumer whose speed is not known yet still waits in order for a first record above about 6 MB. HTTP's larger lines still wait in order.
