# Copies stayed on one machine after others had joined

**Found by** a reading of the manual, which stated it as an exception.

**How it showed.** Segments that were written while the cluster had one machine were lost with it, however many had joined since. Status counted none as short.

**Cause.** Repair and status counted nodes.

**Fix.** Such segments are short of copies in the status, and repair moves a copy to another machine at once. See [the one test for enough copies](repair-puts-copies-on-one-machine.md).

**Test.** `GoodCopiesTest.segmentsOnOneMachineAreSpreadOnceAnotherHasJoined` and `HoldersTest.segmentsThatShareAMachineDoNotHoldAnUpgradeUp`.

**Cost.** Those segments are copied once, at the pace of repair, from format 3 on. Status counts them only from then on too, since a rolling upgrade waits after each node for a count of 0.
