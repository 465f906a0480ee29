# A limit for one broker deleted most of the log, though the others could take its copies

**Fixed.** An independent test of the operator's tools found it.

**How it showed.** Four brokers without limits held 533 MB. Within 2 s of `retention.bytes.N=100MB`, 86% of the messages were gone from all of them.

**Cause.** Any excess over a sixteenth of a limit was trimmed at once, and brokers without a limit counted as having no room. So the trim won its race with the moves.

**Fix.** `ExcessWatch` leaves a broker's limit out of what is due while the others have room for all excesses. That ends if its excess has not fallen for a minute, as when racks bar the moves, or has more than doubled, as when the load outruns them. A new leader starts afresh, and takes unreported disks to have room. These rules have since [been replaced](../excess.md).

**Option that lost.** Sparing only an excess that `repair.rate` can move in some seconds would have kept two older tests as they were, but it deletes on an estimate, and any large log would still be cut.

**Tests.** `OneBrokersLimitTest`. A test in `RebalancingTest` and one in `ClusterSettingsTest` asked for the trim within a second, beside brokers with room. The first still does where nobody can take the copies.

**Cost.** A broker can stay over a lowered limit for as long as the moves take, or for a minute if there are none.
