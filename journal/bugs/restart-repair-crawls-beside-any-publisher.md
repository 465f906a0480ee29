# Beside any publisher, repair copied 80 KB in a round trip

**Fixed.** Found by an independent test of full restarts.

**How it showed.** With round trips of 30 ms and 20 small messages a second, repair of a wiped node ran at 3.7 MB/s and was unfinished after 90 s, with `/ready` at 503 on every broker.

**Cause.** `Repairer` had one fetch under way. `BackgroundBudget` sized it for 5 ms or the last sync, whatever the fetch itself took. The budget grew to at most three times what was used, so it never left its floor.

**Fix.** A window of fetches that fits the link runs over several segments and all holders ([the design](../repair-speed.md)). The same case now repairs 757 MB in 4 s.

**Tests.** `RepairSpeedTest`, of whose eight cases six fail without the fix, `SegmentStreamsTest` and `RequestWindowTest`.

**Cost.** Up to four more threads on a broker, and one more copy of each byte in memory. Repair that fills thin links [delays acknowledgements](repair-delays-acks-on-thin-links.md).
