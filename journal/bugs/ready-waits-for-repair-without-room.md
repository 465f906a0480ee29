# A restarted broker's `/ready` stays 503 while a small rack has no room for repair

**Found by** an independent test on real processes.

**How it showed.** With racks a, a, a and b, b came back to more than it could hold. Publishes succeeded, but a broker that then restarted with all its copies never became ready, and status did not say why. After a full restart all four nodes stayed so. Release 0.5 answers 200, so this is a regression.

**Cause.** The gate waits until no segment lacks a rack. Rack b still counts, since repair leaves room for publishers.

**Fix.** The gate counts only segments that a running holder could send, and that some broker could take. A broker cannot if its last order failed for a full or broken disk. One that is still checking its disk can, or an empty replacement would pass before its first order. Status and its `start_waits` say what a start waits for.

A broker that has refused rests for longer the more have refused. Otherwise repair would try the same five for ever, and never learn of the rest.

**Not chosen.** A time limit would open the gate in the middle of a large repair.

**Test.** `GateWithoutRoomTest`.

**Cost.** Without room for repair, all nodes are ready while segments are short of copies. The status and the alerts show those.
