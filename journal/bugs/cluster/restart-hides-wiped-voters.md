# Restarting two wiped voters hid their loss, and positions were acknowledged twice in one history

**Found by** an independent test of suspected faults, on real processes.

**How it showed** Beyond f: a frozen leader thawed beside two voters that had gone on without it and then lost their disks. They copied its
log. The cluster rightly waited, but after a restart of those two it went on from that log.

**Cause** A deposed leader admitted learners without a quorum, they stored its log, and that they had lost their own was kept only in
memory.

**Fix** The leader answers a request to join only when its log has committed and a majority has echoed it since. A node that has lost its
log stores none until it has one as good as such a leader's. So an empty or damaged folder stays that way, and is itself the record of the
loss.

**Test** `ChangingVotersTest.lostLogsStayKnownAsLostAcrossRestarts` failed for all 10 seeds. `spec/succession.pml` with `WIPES` holds for
any number of empty disks, and fails with `COPY_ANY_LOG`.

The script on real processes took the wiped voters' copy of the log as its proof of staging, which the fix rules out. Its replacement, `weft-testing/system/wiped-voters.py`, has the same faults and verdict.
It thaws the leader only once both wiped voters say that they wait. It counts as staged if one of them copies the log, or the leader goes on leading for 0.35 s or more.
An independent review found it as strict, and ran it once on each side. On release 0.2, 100 positions were acknowledged twice. Now the leader led for 0.54 s, nobody copied its log,
and the cluster went on waiting. Its proof is indirect: it shows that the window was open, not that a request to join arrived in it, and it relies on the leader's line "no longer leads".
That script was lost, and the one in the repository was written from this description. It fails on release 0.2 with 100 positions acknowledged twice, and passes on 0.3, where the leader led for 0.49 s.

**Cost** A join takes up to a tick and a round of beats longer, and a node with an empty folder joins twice. A leader of an older release
still admits without a quorum. Reasoned, not measured.

**Tried and failed** Weighed and not built: a file that marks the log as lost until the node is seated. It cannot be removed atomically with
the entry that seats the node, so a power cut between the two would need an operator within f.
