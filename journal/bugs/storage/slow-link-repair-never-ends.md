# Repair of a large batch over a slow link began again for ever

**Found by** an independent test of the core.

**How it showed.** A message of 8 MB took 7 s on a link of 10 Mbit/s. It was still short of a copy after 80 s and 87 MB.

**Cause.** Each fetch of a repair had 5 s, and a record comes whole or not at all. And a late answer that held only the start of a record was thrown away and asked for again.

**Fix.** A fetch is given the time that the bytes which it awaits take at 256 KiB a second. The whole record is asked for after a late answer too.

**Test.** `GoodCopiesTest.aLargeBatchIsRepairedOverASlowLink`.

**Cost.** A repair whose only source has frozen fails later. A record must still arrive before `Fetcher` gives the connection up as silent.
