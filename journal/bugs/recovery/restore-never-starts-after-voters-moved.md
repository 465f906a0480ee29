# A restored cluster never elected a leader if two of its voters were not seeds

**Found by** an independent test of backup and recovery, on real processes.

**How it showed** The voters were 3, 4 and 5 and the seeds 1, 2 and 3. After a restore, 4 waited for 5 and 5 for 4, though both ran.

**Cause** A restored log has no addresses, and a survey passed on only those in the log.

**Fix** A voter that misses another searches for it (`VoterSearch`). Every node with the root role tells the addresses from which the voters
have called it. That also serves a later cold start with other seeds.

**Test** `VoterChangesTest.aRestoredClusterStarts`.

**Cost** A new request, `AskVoters`, twice a second from a voter that waits. It has its own connection, which an older release drops.
