# A pool that was stopped in good order is blamed on a message that none of it saw

**Open.** Found by an independent test that followed the manual as a new user.

**How it shows.** Status, `weft groups describe` and `weft_group_trouble` gave `restarting` in place of `no_members`, and pointed to `weft groups skip`. The message that they named came after the last member had left, so that advice drops a good job.

**To stage it.** Stop three idle workers of one group with SIGTERM, publish one job, and wait 30 s. With two workers the reason is right.

**Cause, from reading the code.** `Group.noteLeaving` counts every leave at the group's lowest position, also a clean one with nothing unread. `Restarts` keeps the count for ten minutes, and `Trouble` puts it before all other reasons.

**Fix to try.** Count only members that leave with a message in hand.

**Test.** `BehindTest.membersThatLeftWithNothingUnreadAreNotBlamedOnALaterMessage`, which is expected to fail.
