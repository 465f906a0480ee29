# Beyond 64 brokers, a disk that came back with the last copy was not found

**Found by** a reading of the code.

**How it showed.** Only from reading: for a segment that had lost its holders, the catalog never named a broker beyond the 64th as a place to look.

**Cause.** `Catalog.locate` always guessed the first 64 brokers.

**Fix.** Each guess draws another 64. A broker also offers a whole copy [by itself](../storage/short-outage-leaves-cluster-full.md).

**Test.** `HoldersTest.everyBrokerIsAskedInTimeForASegmentThatHasNoHolder`.

**Cost.** None.
