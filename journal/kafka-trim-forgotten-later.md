# A partition's earliest offset fell after a trim, and consumers passed trimmed records untold

**Found by** an independent test of Kafka's clients.

**How it showed** With no fault, 600 records after a trim, earliest had gone from 40 to 1. A consumer at offset 10 was served from 40 with no error.

**Cause** Where the tracks were exact at the time of the trim, no edge was stored. The run that the trim had cut was later joined with others, and earliest was worked out from the coarser run.

**Open** Its test is marked as expected to fail.

**Test** `TrimLossTest.earliestStaysWhenTheRunThatATrimCutIsJoinedWithLaterOnes`.
