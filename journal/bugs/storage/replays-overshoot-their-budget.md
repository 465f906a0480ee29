# Ten replays together raised publishers' tail by more than half

**Found by** `BackgroundWorkTest.tenReplays`, when other changes shifted its timing.

**How it showed.** The p99 rose 1.57 times, where 1.5 is allowed. Over 18 seeds the median was 1.21, and nine in ten were below 1.4.

**Cause.** Readers' rate grew by a sixteenth every 50 ms, and overshot before the delay was seen.

**Fix.** On a broker that stores more than 384 KiB a second, it grows by 4%. Over 28 seeds the median is 1.13, and the worst 1.32.

**Test.** That one, unchanged.

**Cost.** A replay on a busy cluster speeds up more slowly.

**Tried and failed.** Cutting the rate to half of what was used, at each delay, missed on three seeds of 28, once by 2.03. Growing by 4% on every broker gave 1.53 on one seed, and failed `BackgroundBudgetTest`.
