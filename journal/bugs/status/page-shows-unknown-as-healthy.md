# The page said "healthy" with a failed or full disk, and when it could not ask

**Found by** a reading of the page's code, after the same fault had been found in `weft status`. It was not staged on processes.

**How it showed.** If the question about the brokers' disks got no answer, the page counted every disk as good, and so overstated how many failures the cluster survives.
It also said "healthy" while a disk had failed, a voter was absent, or a needed broker was full, as long as all nodes were up. A full broker had a green "up".

**Cause.** `Survey` put "none unfit" in place of a missing answer, and the page judged only by nodes that are down and segments that are short of copies.

**Fix.** `HealthSummary` judges, in the node. A cluster is healthy only if all is known and nothing is lacking. The page says so if the disks' state is not known, and marks a broker that cannot store.

**Test.** `HealthSummaryTest` and `SurveyTest`.

**Cost.** The page says "degraded" in more cases, all of them true.
