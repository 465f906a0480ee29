# Status and `/ready` said ready while a needed broker's disk hung

**Found by** an independent test of the core, on real processes. A review of the promises found that the first fix came 35 s late.

**How it showed.** With f = 1 and two brokers up, the disk of one hung under a light load. It was listed in `unfit_brokers`, and every publish was lost, yet status said ready.

**Cause.** A lane commits its journal on its own thread while the disk is quick. It then hung with the disk, and never answered `AskRoom`. Silence counted as room.
Under a heavier load the lane did answer, and said that it had room, since that takes no write.

**Fix.** A broker counts its appends and its test writes as they begin and end. While some wait and none has ended for 2 s, it refuses `AskRoom`. One that is
silent is asked again at its system loop, which never waits for the disk. Nothing is ended or repaired for such a short hang, so a wrong verdict costs only a
"not ready" until the next write ends.

**Tried first.** Status asked the root about silent brokers. The root hears of a hang only when the broker ends its incarnation, after about 35 s, and only from format 3 on.

**Test.** `ReadinessTest.aHangShowsWithinSecondsAndEndsWithIt`, whose three cases failed, and `norIsABrokerWhoseDiskHangsUnderALightLoad`. On real processes with ten
messages a second, `/ready` turned 3 s after one broker's writes were held, stayed so for 50 s, and was back within a second of their release.

**Cost.** Two atomic additions for each sync of a segment, and one more question to a broker that is silent. With no load at all, a hang can take 7.5 s to show.
