# A broker does not notice that one lane's append hangs while another lane writes to the same disk

**Fixed.** It is what [an earlier fix](store-disk-test-hides-hung-append.md) left.

**How it showed.** One lane's append had hung for ten seconds while another lane's ended. The disk was said to have no obstacle.

**Cause.** `DiskHealth` counted all lanes' writes of batches together, and the end of any one cleared their stall.

**Fix.** Each lane has its own count.

**Test.** `HungAppendTest.norDoTheWritesOfAnotherLane` fails without the fix.

**Cost.** A disk on which one lane hangs gets no new segments in its other lanes either.
