# Setting `retention.ms` through Kafka wipes a topic whose `cleanup.policy` is `compact` alone

**Fixed.** An independent test of the archive found it.

Weft's admin created a topic with `compact=true`, and Kafka's was shown `compact`. It set only `retention.ms=3000`. The policy became `compact,delete`, and none of 100 keys remained.

**Cause.** The policy that was shown was worked out from the other settings, and only a stored one suspended the retention.

**Fix.** A listener's change says that it keeps the policy. Where a new retention would change the policy that is shown, the root stores the old one. See [the design](../topic-settings.md).

**Test.** `CleanupPolicyTest.aRetentionThatKafkaSetsLeavesThePolicyAsItWasShown`.

**Cost.** During an upgrade from 0.4, such a change fails as unavailable until the upgrade has ended.
