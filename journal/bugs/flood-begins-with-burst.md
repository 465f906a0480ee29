# A flood's first 400 ms more than double another user's p99, in spite of a quota

**Fixed.** `UserQuotaTest.soDoesOneThatWouldOverloadThreeBrokers` failed after an unrelated change of timing.

**How it showed.** The p99 was 2.37 times the usual one, against a bound of 1.5. Two of twelve seeds failed, and two others at f7aa1dbf.

**Cause.** Each broker's bucket saved a whole period's share. When the flood began it carried 4 to 6 MB/s on a quota of 2, and the other user waited for up to 206 ms. After that all was well.

**Fix.** A bucket for publishing saves a quarter of a period. Over fourteen seeds the worst ratio is then 1.32.

**What failed.** With half of a period, two of those seeds still failed.

**Cost.** A user who sends in bursts, and is within its quota on average, waits sooner.
