# A reader whose connections die silently waits 20 s, though new ones would work

**Open,** and it has no test in the project yet. Found by an independent test of release 0.5.

**Cause.** `Fetcher` leaves a silent source's connection open for 20 s. Until then it turns to the other copies, whose connections are dead too, and never tries a new connection beside a silent one.
