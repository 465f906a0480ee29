# After a forced trim, a topic with `retention.bytes` hides all that it had archived

**Fixed.** An independent test of topics found it. A topic with a limit of 1 GiB lost its 100 small messages within seconds of a forced trim that took only other topics' messages.

**Cause.** Lookups begin after the trim's possible loss. The search by size found too few bytes and gave the first place there, and `SizeWatch` made that the floor without a check.

**Fix.** A floor needs proof that the limit's bytes lie above it: see [counts in merged files](../counts-in-merged-files.md). **Test.** `SizedTopicTest.aForcedTrimHidesNothingWithinTheLimit`.

**Cost.** What lies before the loss stays until the messages after it fill the limit by themselves.
