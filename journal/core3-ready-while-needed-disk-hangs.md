# Status and `/ready` said ready while a needed broker's disk hung

**Found by** an independent test of the core, on real processes.

**How it showed.** With f = 1 and two brokers up, the disk of one hung under a light load. It was listed in `unfit_brokers`, and every publish was lost, yet status said ready.

**Cause.** A lane commits its journal on its own thread while the disk is quick. It then hung with the disk, and never answered `AskRoom`. Silence counted as room.

**Fix.** If a broker that is asked stays silent, status asks the root. A broker that is silent, and that the root lists as unfit, can store nothing.
Either sign alone would be wrong: silence may be a slow link, and a broker that is still being checked after a start does store.

**Test.** `ReadinessTest.norIsABrokerWhoseDiskHangsUnderALightLoad`.

**Cost.** One more question to the root while a broker is silent. A hang shows once the broker has found it, after about 35 s, and only from format 3 on.
