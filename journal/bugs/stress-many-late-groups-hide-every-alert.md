# When many groups are behind, status and the metrics show none as behind

**Open.** Found by an independent stress test.

**How it shows.** No scrape had `weft_group_behind_seconds` or `weft_group_trouble` for any group, so `WeftGroupBehind` could not fire. `weft status` named no group and gave no warning. `/metrics` took 2 to 4 s, and `weft groups list` 11 to 20 s.

**To stage it.** Let 300 groups work slowly through 10 million small messages from different places. Add one that has no members and an unread message. With the 300 near the log's end it passes.

**Cause, from reading the code.** Each moved commit needs a replay from the sample before it, and `Replays` runs one at a time. `OldestUnread` asks for all groups in one question with a second's limit, so a late answer leaves out all. `LateGroup.find` takes a missing age for no trouble.

**Fix to try.** Answer at once from what is known, with a safe bound for each group, and never take a missing answer for good news.

**Test.** None yet.
