# One overloaded run of groups that share keys reported a broken promise, and its record was lost

**Found by** a run of the benchmark on a draft ([361](../../filtered-reads.md#361-three-hundred-clients-of-single-messages)).

**How it showed.** The run counted a violation, and printed no example.

**Cause.** Unknown. The benchmark could end while keys were on their way between members, and so count their messages as unread. e5f85d8 changed that, but it was never confirmed as the cause. Several faults that made members skip messages have been found and fixed since, and any could have been it.

**Not reproduced.** In three simulated seeds, six members join one group a second apart while every node and member is starved, and one is killed. Every message is delivered unchanged, and the first deliveries of each key are in order.

**Run again for 0.4, and still not explained.** `weft bench bench/workloads/shared.conf` ran with all of its 40,000 publishers and 300 groups, against four nodes with f = 1 and heaps of 1 GiB.
All shared eight cores of a machine that was busy with other work. Each killed node was started again 2 s later. No run had a violation, which does not show that the fault is gone.

| Offered a second | Seconds, after 10 of warm-up | Kills | Acknowledged | Deliveries | Also |
| --- | --- | --- | --- | --- | --- |
| 60,000 of 1 KiB | 60 | 4 | 4,200,000 | 19,686,829 | The ack p99 was 15 s, and all was read |
| 120,000 of 1 KiB | 60 | 3 | 8,399,869 | 26,592,293 | A retention of 1 GiB overtook the readers, so only 5,830,559 were read. 131 were reported lost |
| 150,000 of 100 bytes | 60 | 2, and the client paused for 7 s | 9,974,544 | 47,090,032 | All that was acknowledged was read. 290,242 were reported lost, 75,360 unknown, and 71,499 never answered |
| The same | 40 | 2 | 7,439,824 | 34,872,059 | All was read. 60,176 were reported lost |

In the third run publishers stalled for up to 94 s, and shards were slow to load after the kills. The machine's load average was about 125, on 32 cores. Its logs were not kept. [A stall like it](../../readers-stop-the-order.md) was reproduced and traced later.
The fourth run was made to see it again. Its longest stall was 22 s, and its logs showed only the kills.

**Test.** `OverloadedReadersTest.aGroupThatSharesKeysMissesNothingAndKeepsEachKeysOrderWhileAllAreStarved`, which passes.
