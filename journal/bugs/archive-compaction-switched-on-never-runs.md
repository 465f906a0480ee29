# A quiet topic is never compacted if its files were rewritten before `compact=true` was set

**Fixed.** An independent test of the archive found it. All 990 messages of 10 keys were still there after 40 s.

**Cause.** A cleaning that only dropped hidden messages noted all bytes as seen, and only new bytes made compaction due.

**Fix.** It is also due while the position below which no key repeats is short of what the last cleaning saw.

**Test.** `CompactionTest.aQuietTopicIsCompactedOnceThatIsSwitchedOn`. **Cost.** A topic that 0.4 has compacted may be cleaned once more.
