# Fetches that waited for late brokers kept a reader from asking the others

**Found by** `OverloadedReadersTest.aClientWithOneLoopReadsOnWhileAFewFetchesAreLate`, when other changes shifted its timing.

**How it showed.** It read 263 MB/s, where it must read 270. Over twelve seeds it read 263 to 731, and release 0.2 read 326 to 817, with the same code for this.

**Cause.** A loop takes no more once 8 MiB are under way, and bytes that waited behind a late answer counted for that.

**Fix.** What is left of a window stops counting once a later window is half fetched.

**Test.** That one, unchanged. It reads 335.

**Cost.** None. The gain is modest: the twelve seeds now read 267 to 720, and their mean rose from 406 to 430.
