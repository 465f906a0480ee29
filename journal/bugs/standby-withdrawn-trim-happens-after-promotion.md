# A promoted standby carried out a trim that had been reported as withdrawn

**Fixed.** Found by an independent test of release 0.6, with real processes.

**How it showed.** A trim was stuck, the link broke, and the admin was told that the trim was withdrawn. After a promotion, 900 of 1,000 messages were trimmed.

**Cause.** The request is copied, and its withdrawal was not. A restore and a recovery withdraw it for that reason, each through a hook of its own. A promotion had a third hook, which `Trims` lacked.

**Fix.** One hook, `RootPart.onWentBack`, with no default, so each part says what it does or why it does nothing. A switch had the same fault: the waiting admin was refused, and the new primary trimmed. It withdraws the trim too.
In format 6 the command must stay as it was, so the promoted leader withdraws the trim before it starts trimming.

**Test.** `GuardedTakeoverTest`, its two cases of a trim.

**Cost.** A trim that the primary finished just before it was lost must be asked for again.
