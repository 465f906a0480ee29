# Two processes held one voter's seat after a cold start, and acknowledged messages were lost

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A voter's successor, with the same id and advertised address, ran during a cold start before the first process did. Both
took the seat. The successor later voted with its stale log, and 600 acknowledged messages were gone.

**Cause.** A cold start gave the seat's identity to any process that had the others' answers. Nobody answered at the address yet, which
counted as no objection, and [the check itself was void](second-process-never-stops.md). A process with an address of its own could do
the same, if it was paused just after it took the seat.

**Fix.** A process that does not listen where it advertises takes a seat only once another node has called it. Until there is a leader, a
voter answers the surveys of only one address for each node (`SeatClaims`). A leader takes no address from an identity that it has replaced,
which had let two processes take the seat from each other for ever.

**Test.** `SecondProcessTest.atAColdStartBeforeTheFirstProcessRuns` and `afterTheOtherProcessHasTakenTheSeat`.

**Cost.** While there is no leader, a voter that restarts at another address waits up to 10 s. Reasoned, not measured. An address that leads to both processes in
turn was [a bug of its own](../two-processes-behind-one-address.md).

**Tried and failed.** Weighed and not built: a claim that every witness must grant before a seat is taken. It adds a request and a round trip
to every cold start, and voters of earlier releases cannot answer it.
