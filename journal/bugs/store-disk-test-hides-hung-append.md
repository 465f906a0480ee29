# A broker whose appends hung said that it had room after each test of its disk

**Fixed.** An independent test of disk faults suspected it.

**Cause.** Any write that ended cleared a stall, also the test's own.

**Fix.** Writes of batches are also counted apart, and only the end of one clears their stall.

**Test.** `HungAppendTest`.

**Cost.** Two more counters for each commit. One hung lane [still does not show](store-busy-lane-hides-hung-lane.md) while another lane of that disk writes.
