# While a broker's disk hung, readiness probes used up its files, and the whole node stopped

**Found by** an independent test of the core, on real processes.

**How it showed.** One broker's disk was frozen under a light load, and the other nodes' `/ready` was probed. The broker gained two descriptors a second, and at its limit of 1,024 its voter stopped too.

**Cause.** A lane commits its journal on its own loop while the disk is quick, so the hang stopped that loop. Each probe opened a connection, which was handed to the loop and waited there for good.

**Fix.** The listener turns a connection away as unavailable if 16 already wait for its loop and the first has for 2 s (`AcceptQueue`). That holds for every service and whatever has stopped the loop.

**Test.** `StuckLoopTest`.

**Cost.** A client of a loop that is 2 s behind may have to connect again.
