# A restart of one broker, while another's excess was being moved, deleted the whole log

**Fixed.** An independent test of [the fix for one broker's limit](operator-one-brokers-limit-trims-whole-log.md) found it: all 100,000 messages went within 3 s of a SIGTERM.

**Cause.** Only brokers that were up counted as having room, so a passing outage was taken for proof that nobody could take the excess.

**Fix.** Brokers that are away count. The minute of patience and the rule of a quarter, below, have since [been replaced](../excess.md).

**Test.** `OneBrokersLimitTest.theMovesWaitForABrokerThatIsAway`. It replaces a case of the first fix which asked for that very trim.

**What failed.** With that rule for every excess, a log at its limit outgrew its disks while a broker was dead, as `RepairRoomTest` showed. So it holds only for an excess that begins at over a quarter of the limit, which no load brings at once. A smaller one is still trimmed if those with room are away.

**Cost.** A broker stays over a lowered limit for as long as one with room is away.
