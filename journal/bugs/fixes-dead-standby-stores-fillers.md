# A new standby stored the primary's fillers in full, and filled disks that the primary fitted on

**Fixed in 0.7,** before its release. Found by reading the first version of [thinning](../dead-bytes.md), and by an independent test of it.

**How it showed.** After conditional publishes with 20 rivals each, the primary held 100 MB a broker on disks of 419 MB. A standby with the same disks filled them, and never loaded a cut.

**Cause.** Its brokers appended what they fetched, fillers and all, and could thin nothing before the cut had loaded.

**Fix.** A closed segment that is new to the standby and a quarter dead is copied as in a repair, which leaves fillers out. The same case now ends with 84 to 101 MB a broker.

**Test.** `UnorderedBytesTest.aNewStandbyNeedsRoomOnlyForWhatHasPositions`. Its first version passed without the fix, because it stored too little.

**Cost.** Such segments come at the pace of repair.

**Not explained.** Before the fix, a standby that had just loaded its cut was still full a minute later, and one with room thinned 11 copies of 2 MiB in 45 s. The second is about the floor of the background budget, on a machine that was overloaded.
