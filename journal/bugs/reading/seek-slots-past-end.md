# A seek of some slots past the end of the log was not refused, and skipped later messages

**Found by** an independent test of readers and groups.

**How it showed.** One slot was sent to position 50 of an empty log. No poll threw, and 50 of the next 100 messages were passed over.

**Cause.** Only the lowest of the slots' positions was checked against the log.

**Fix.** The highest is checked too, and polls throw `INVALID` until a seek corrects it.

**Test.** `ChosenCommitTest.slotsThatAreSentPastTheEndAreRefused`.

**Cost.** None. It needs a new client.
