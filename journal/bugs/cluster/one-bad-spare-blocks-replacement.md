# One spare with a full disk blocked every replacement of a voter

**Found by** an independent test of the core, on real processes.

**How it showed.** A drain never ended, and a dead voter stayed absent, although a healthy spare was there.

**Cause.** The leader called the same spare at every tick, and that spare waited for ever for room to store the log.

**Fix.** A spare that has no seat 15 s after it was called comes last for two minutes. The next one takes its place as a learner.

**Test.** `FailingVoterDiskTest.aSpareThatCannotStoreTheLogIsPassedOver`.

**Cost.** Each such spare delays a replacement by 15 s. A spare that is only slow may lose the seat to one that is placed worse, until voters
are spread again.
