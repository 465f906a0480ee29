# Many lingering publishers take more memory than the client's `bufferBytes`

**Fixed.** An independent test of ordering suspected it from the code, and the simulator showed it with 200 publishers and a buffer of 1 MiB.

**Cause.** A batch was counted only once it was finished.

**Fix.** An open batch's buffer counts towards the client's limit as it grows. A publisher with nothing buffered is still let in, but beyond the limit gets only room for its message.

**Test.** `LingeringBatchesTest.theyCountTowardsTheClientsBuffer`.

**Cost.** Two or more atomic additions for each batch, which were not measured. At the limit, batches are smaller.
