# A reader that was behind stood idle while a few brokers were late

**How it showed.** `OverloadedReadersTest.aClientWithOneLoopReadsOnWhileAFewFetchesAreLate` read 262 MB/s where it must read 270, after unrelated changes had shifted its run. Seeds 1 to 7 gave 262 to 486.

**Cause.** A window counted in full against its loop until half of it had come. One late answer holds up all that follow from its broker, so a few could keep a window above half. A trace showed the reader waiting 80 ms with 25 MB of its 64 in use.

**Fix.** A window is counted anew each time that a quarter of what was left has come. The same seeds give 363 to 876 MB/s.

**Cost.** A loop has up to 14 MiB under way where it had 12. That was not timed on real sockets. **Test.** The same, unchanged.
