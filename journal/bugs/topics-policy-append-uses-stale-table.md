# Appending to or subtracting from `cleanup.policy` just after a topic was made turns its compaction off

**Fixed.** An independent test of topics found it.

Kafka's admin appended or subtracted `delete` within 200 ms of a compacted topic's creation. In 19 of 20 topics the policy became `delete`, and nine lost their message to a trim.

**Cause.** The listener worked out the new list from its own copy of the table, which is a moment behind. For a topic that it did not have yet, it took both operations for `SET`.

**Fix.** The listener sends the operation, and the root applies it to the policy that it has.

**Test.** `CleanupPolicyTest.aPolicyIsEditedAsItIsNow`.

**Cost.** During an upgrade from 0.4, such a change fails as unavailable until the upgrade has ended. A leader of 0.4 refuses it as an unknown setting.
