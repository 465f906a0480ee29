# A promotion's hole counted as 2^40 unread messages, and its trim stopped readers

**Fixed.** Found by an independent test of release 0.6, with real processes.

**How it showed.** A group that had read everything had a lag of 2^40. After a trim it was told of a loss, and a Kafka consumer of `__weft_log` was out of range.

**Cause.** A reader of the whole log was counted by positions. A client moves past the start of the log only if that count shows no loss.

**Fix.** The count leaves out the holes, which the view names exactly. So do `trim --dry-run` and the log's line about a trim. The earliest and latest offsets of `__weft_log` lie before a hole that only they follow.
Counting by topics, as after a recovery, was not needed, and gives only a bound once topics have been deleted.

**Test.** `AfterAPromotionTest.holesCountNeitherAsLagNorAsLoss`.

**Cost.** The view names the last 64 holes. An older one counts as messages, which errs towards a notice.
