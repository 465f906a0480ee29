# A group that once read all topics took one back with no refusal, and skipped its messages

**Found by** an independent test of readers and groups.

**How it showed.** A group went from all topics to one, was reset, added a second, and later went back to all. The third topic's messages since the reset were skipped.

**Cause.** After a reset, any join that touched a mark of dropped topics cleared it, also where the mark stood for more than the join took back. The same held for a member with limited rights that names no topics.

**Fix.** A mark is cleared only when the group reads all that it stands for. A topic that has a mark of its own is judged by that one.

**Test.** `GroupTest.aResetDoesNotCoverWhatTheGroupGoesOnToSkip`, whose last step expected the faulty acceptance and now expects the refusal, and `MemberLifeTest.aResetDoesNotCoverATopic`.

**Cost.** A group that went from all topics to named ones needs a reset for every topic that it adds. The rule does not wait for format 3. A shard has one owner at a time, and replays by the two releases differ only in whether a mark is kept. The next join's check reads that, and nothing else does.
