# Members whose zone has too little room take 20 s to settle in others

**Open.** It costs time only. Found by `UnevenLinksTest`.

**How it shows.** 96 members read through eight relays in two zones. The links shrink at once to sizes that differ eightfold, and one zone has less than its readers need. Some members are 3 s behind until 17 s later, where the target is 2 s after 10.

With one zone the margin is thin too. At 678c245f9, the test's members were 4.1 s behind after 10 s and level after 12. A few commits later they were level after 6, with no change to the moves. That was not traced.

**Cause, in part.** Each zone has its own adviser, and each sees only its own readers at a relay that both use. So both take its room for theirs. A member that moves while it is behind also has its new head gather that range again, over the same thin link.

**Fix to try.** Have each server measure its own link and tell the advisers.

**Test.** `UnevenLinksTest.soItIsForMembersWhoseZoneHasNoRoomForThem`, which is expected to fail.
