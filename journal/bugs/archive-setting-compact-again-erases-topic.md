# Setting `compact=true` on a topic that is already compacted erases it

**Open.** An independent test of the archive found it.

A topic had `cleanup.policy=compact` and a `retention.ms`, which therefore did not apply. After `weft topics set t compact=true`, none of its 100 keys remained.

**Cause.** `SettingRules` removed the stored policy at every change that named `compact`, even with the same value. That woke the retention.

**Test.** `CleanupPolicyTest.compactingACompactedTopicChangesNothing`.
