# If a floor hid a key's newer value before format 6, an older value in another partition stays

**Open,** and it has no test in the project yet. Found by an independent test on real processes.

**How it showed.** In two rolling upgrades from 0.5, new readers afterwards got the older value of 13 and of 6 keys, untold. No deleted key came back. In one of 53 reads, a client of 0.5 also got replaced values from upgraded nodes, although it named only the compacted topic. That is not traced.

**Cause.** Probably release 0.5's cleaning has dropped the hidden value, so nothing is left by which to flag the older one. That has not been confirmed.
