# After any slow moment, filtered readers got their messages some ms late for good

**How it showed.** Forcing pushes to rest for 3 ms, to save frames, made deliveries [3 ms quicker](../../where-reading-time-goes.md). It cost only time.

**Cause.** A push to five or more filtered readers may wait for company for twice what storing takes, up to 12 ms. That time included the writer's pings, which it sends only while a sync is late. So the last ones were always slow, and nothing replaced them.

**Fix.** No ping makes that time longer than appends really take. **Test.** `PushTest.aSlowMomentDoesNotHoldLaterPushesBack`, where the mean delivery went from 2.4 ms to 7.2 and stayed there.
