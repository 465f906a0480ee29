# A late copy of a backup's first request brings back a hold that was released

**Fixed.** The request names the number that its hold is to have. No release had this bug.

Found by replaying requests in the simulator. The hold kept all segments for five minutes, and objects for a week.

**Cause.** The root cannot remember every run that has ended.

**Fix.** The backup asks for the next number, and begins with that. Each number is given once.

**Test.** `LateBackupTest`.

**Cost and limits.** One more request. The command of 0.4 has no such step, so a late copy of its request still holds objects for a week.
