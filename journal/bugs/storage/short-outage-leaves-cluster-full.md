# After a short outage, all publishes were refused as full

**Found by** an independent test of storage.

**How it showed.** Three disks were over two thirds full, and one node was stopped for 20 s. The other two ended inside their reserve and the third was empty, for good.

**Cause.** Repair could use half of the reserve, and a broker that returned deleted its intact copies.

**Fix.** Repair adds a copy only if that leaves the reserve, 8 MiB and a sixteenth of what the broker holds. The catalog marks repair's copies as stand-ins. A broker that returns reads its copies through and offers them (`CopyOfferer`), each takes the place of a stand-in, and the leader tells that one's broker to delete it. So the layout is as it was, whatever the disks' sizes.

**Test.** `RepairRoomTest.publishersHaveRoomDuringAnOutageAndAllOfItAfterwards` and `KeepingTest.aBrokerThatWasReplacedTakesItsCopiesBackAndTheOthersDeleteTheirs`.

**Cost.** On nearly full disks, segments stay short of copies until there is room. A broker that returns reads what was repaired meanwhile, at the pace of repair. Taking back needs format 3.

**Tried and failed.** At first a broker that was stopping deleted the copies that repair had replaced during its hand-over. It now leaves them for its return.
