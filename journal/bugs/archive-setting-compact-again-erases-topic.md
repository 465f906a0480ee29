# Setting `compact=true` on a topic that is already compacted erases it

**Fixed.** An independent test of the archive found it.

A topic had `cleanup.policy=compact` and a `retention.ms`, which therefore did not apply. After `weft topics set t compact=true`, none of its 100 keys remained.

**Cause.** `SettingRules` removed the stored policy at every change that named `compact`, even with the same value. That woke the retention.

**Fix.** The policy goes only when `compact` changes. A limit that Weft's admin sets under `compact` alone used to be taken and ignored, and is now refused.

**Test.** `CleanupPolicyTest.compactingACompactedTopicChangesNothing`.

**Cost.** During an upgrade from 0.4, such a change fails as unavailable until the upgrade has ended.
