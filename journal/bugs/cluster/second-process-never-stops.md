# A second process at a node's advertised address never stopped

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Two processes with one id and one advertised address ended each other's incarnations for ever, although a process asks
who answers at its address.

**Cause.** The transport serves a process's own advertised address without a socket, so the asker answered itself. The simulator had no such
shortcut, and the check's tests ran only there.

**Fix.** These two questions go to an `Endpoint` that is always dialed.

**Test.** `ReusedAddressTest.aProcessCanFindOutWhoAnswersAtTheAddressThatItAdvertises` fails if the transport ignores that. The simulator now has the shortcut too, so `AdvertisedAddressTest` and
`SecondProcessTest` fail if the questions are not dialed.

**Cost.** That of [the check](second-process-takes-leaders-seat.md), which now takes place.
