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

**Cost** A join takes up to a tick and a round of beats longer, and a node with an empty folder joins twice. A leader of an older release
still admits without a quorum. Reasoned, not measured.

**Tried and failed** Weighed and not built: a file that marks the log as lost until the node is seated. It cannot be removed atomically with
the entry that seats the node, so a power cut between the two would need an operator within f.
