# One large compressed batch ran a node with 40 HTTP readers out of memory

**Fixed.** Found by an independent test of small nodes under stress.

**How it showed.** 40 clients followed a topic, which got one batch that expands to 15 MB. The node ended after about 1,000 lines.

**Cause.** Each reader expanded the batch into its own array, which no share counted. It kept that until its next batch, also while idle.

**Fix.** Readers take turns at the new share `http_batches` (`ExpansionRoom`), and drop the array with its chunk. It is not part of `http_reads`, since a reader that waits already holds some of that.
One shared array for the loop lost: readers at different batches would expand 16 MiB for each piece of 48 KiB.

**Test.** `HttpMemoryTest.readersOfALargeCompressedBatchTakeTurns`.

**Cost.** Readers of very large batches go one at a time, and a slow one expands its batch again after it has made way. The heap's other shares are about 1% smaller.
