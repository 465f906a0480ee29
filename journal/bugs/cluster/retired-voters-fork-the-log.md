# Voters that were replaced long ago started a root of their own after one outdated disk

**Found by** an independent test of ordering, on real processes.

**How it showed** Voters 2 and 3 were drained, and 3 later got an empty disk. Status showed a whole cluster. At a cold start node 1 came
back with an old disk, and nodes 1 to 3 elected a leader from node 2's log. The end went from 110 to 10.

**Cause** A retired voter's disk is the link from the old seats to the new ones, and nothing restored it. So faults of retired voters' disks
added up for ever.

**Fix** A node that the leader has no seat for stores a roster: the leader's members and how far its log had committed. It writes it at
every start and when the members change. It shows the roster in place of a worse log. A cold start that hears a later roster from one of the
best log's witnesses waits for the roster's voters.

**Test** `ChangingVotersTest.retiredVotersStartNoRootOfTheirOwn`, with an empty and with an old disk, and with the other retired voter down
all along. `spec/succession.pml` fails with `NO_ROSTER`.

**Cost** A new small file, `root/raft/roster`, on spares, which older releases ignore. A roster travels as a log's summary with term 0, so
an older voter also waits for its members. A spare's question to the leader, every 10 s, now costs one round of beats. A spare stores its roster about when its node joins, and status does not wait for
that. Reasoned, not measured.

**Tried and failed** Weighed and not built: a copy of the whole log on every spare, which hundreds of nodes would fetch from the leader at
once. Refreshing only a log that is missing or names the node is not enough either: a disk can go back to before the node was a voter.
