# A broker does not notice that one lane's append hangs while another lane writes to the same disk

**Open.** It is what [an earlier fix](store-disk-test-hides-hung-append.md) left.

**How it showed.** One lane's append had hung for ten seconds while another lane's ended. The disk was said to have no obstacle.

**Cause.** `DiskHealth` counts all lanes' writes of batches together, and the end of any one clears their stall. A count for each lane has not been tried.

**Test.** `HungAppendTest.norDoTheWritesOfAnotherLane` is expected to fail.
