# An admin's command that had succeeded took effect again later, undid a newer one, and deleted the log

**Found by** an independent test of the operator's tools.

**How it showed.** A node was paused while it held `retention.time=2s`. The command succeeded through another node, and so did a later `30d`.
The node woke, the setting went back to 2s, and every message was deleted. A cancelled drain came back in the same way.

**Cause.** Clients and nodes send a request again until it is answered, and no admin's request said what its sender had seen.

**Fix.** The root keeps one revision for all admins' changes, in `AdminLedger`. A change names the revision that its sender learned during the
call, and the first to name it uses it up, also if it is refused or finds nothing to do. Only the sender asks again with a newer one. The root keeps
its last 64 verdicts, so a repeat is told what its first copy did. Every such request is an `AdminChange`, which a node can route only
through that guard. For an old client the node reads the revision, and goes on only if the client has not hung up by then.
[Late copies of requests](../../../docs/internals/late-copies.md) has the whole rule.

**Test.** `LateCopiesTest` replays every request of each kind of call, those between nodes too, as a new client and as one of release 0.2. It fails
for a kind of request that it does not know. `LostAnswersTest.anAdminsChange*` covers repeats.

**Cost.** Reasoned, not measured: one more round trip and a read barrier for each change, and one client's changes take turns. A new command and a new part
of the root's snapshot, from format 3 on. Until then changes are not guarded. An old client's copy still gets through if the network delivers it well
before the hang-up that follows it.

**Tried and failed.** Two designs were dropped on paper. A deadline in the forwarding node misses a copy that lies in a socket. A revision for each
subject misses a refused trim, after which nothing has changed.
