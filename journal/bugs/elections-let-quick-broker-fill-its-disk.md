# After an election, a quick broker could keep its whole disk in use

**Fixed.** On separate machines, a broker's disk of 8 GiB filled during a rolling upgrade, with 3 GiB of retention. It refused copies every 4 s until the load ended. Nothing was lost.

**Cause.** The two other brokers of its zone were slow, so it took most of the zone's copies. They had room, so its [excess](../excess.md) waited for moves, which do not run at the peak.
What a load adds may take half of the free space. But a new leader counts all that it finds as there from the start, with the open segments, and gives half of the rest again.
That allowance never fell, although every byte that had been found was trimmed within 25 s.

**Fix.** What trims take from a broker no longer counts as found. So a lasting load ends with an excess no larger than the free space, whatever elections there were. Nothing more is trimmed without a load.

**Test.** `ExcessTest.aLastingLoadGivesBackTheDiskSpaceThatNewLeadersFoundInUse`. Without the fix its publishes are refused. With it, disks of 16 MiB peak at 15 during seven elections, and then hold 10.6. The run on separate machines was not repeated.

**Cost.** Each election still gives half of the free space again, until the log has turned over once.
