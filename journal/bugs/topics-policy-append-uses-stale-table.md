# Appending to or subtracting from `cleanup.policy` just after a topic was made turns its compaction off

**Open.** An independent test of topics found it.

Kafka's admin appended or subtracted `delete` within 200 ms of a compacted topic's creation. In 19 of 20 topics the policy became `delete`, and nine lost their message to a trim.

**Cause.** The listener worked out the new list from its own copy of the table, which is a moment behind. For a topic that it did not have yet, it took both operations for `SET`.

**Test.** `CleanupPolicyTest.aPolicyIsEditedAsItIsNow`.
