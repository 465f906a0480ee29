# Which old releases are still spoken to

**The problem.** Release 0.3 could run beside nodes of 0.1 and 0.2, and served their clients. A review counted about 1,800 lines for that: 114 checks of the format
and 16 of a peer's release, in the very files that 0.4 had to change. Three open bugs existed only in mixed clusters or with old clients. And no test in CI ran an old release:
the simulator ran today's code under an old number, which shows that a branch is taken, and not that the other side would agree.

**The trap.** The branches could not simply be deleted. A stopped cluster of 0.2 started in its old format, and ran in it until every member had joined. So did a new cluster, for an instant.

| Option | Why not, or what it costs |
| --- | --- |
| Keep every release | Each format multiplies the cases in the index, the trim and the brokers |
| Refuse old data too, and ask for an upgrade through 0.3 | Breaks the promise that data keeps opening, and backups of 0.2 with it |
| An offline tool that rewrites the folders | A step to forget, on every voter, and a second writer of the root's files |
| Raise the format when every member has joined, as before | One absent broker keeps the cluster in the old format, so all branches stay |
| **The first leader raises it before it answers anyone** | Clusters of 0.1 and 0.2 must stop once, or go through 0.3 |

**The choice.** Only the release before runs beside a release: 0.3 beside 0.4, and [0.5 beside 0.6](#release-06). Older peers are refused at the greeting, by whichever side is newer, with the step to take.

A leader that finds format 1 or 2 commits `RaiseAtStart` before it begins any work. It is one entry, so a crash leaves it done or not done. It asks no member, since none of the old ones can connect.
It ends every incarnation, because a node of 0.3 may still be up in a cluster whose last upgrade never ended. A new cluster takes the same path.
If a leader of 0.3 serves such a cluster, a node of 0.4 that joins it stops, and says what to do.

**What stays.** The root's log is replayed, and a changed result would make voters differ, so its commands keep their old branches. So do the readers of old files.
Old snapshots can still be written, since a voter may take one between the replay and the raise.

**Wrong guesses.**

- `FollowView` looked like a message of 0.2. A node of 0.3 sends it too, while its view is empty, and the newer message would make it look rolled back.
- `Upgrade.Ended` has no reader left. But each fact raises the view's version, so old entries must still set it.
- A test that cut the power during the raise lost 19 segments. Its loader had never synced the fixture's files.
- Without the extra round trip for a node's release, `UnequalRightsTest.membersThatShareTheTailSkipNothing` failed. It failed for 8 of 30 seeds in 0.3 too: the client moved its commits to
  the node with the narrower rights, and was rightly ended. The test now keeps it from that, and passes for all 30.

**What it gained.** Frames no longer wait for the `WELCOME` to learn whether the peer has checksums, which saves a round trip on each new connection without TLS. A reader's first plan saves another.
Neither was timed. The three bugs are [gone](bugs/rights/older-member-skips-under-old-rights.md), or [left to the client](bugs/kafkajs/kafkajs-loses-after-upgrade.md).

**Checked.**

| What | How |
| --- | --- |
| The raise, with a member absent, and a power cut after each millisecond | `UpgradeStepsTest`, on the disks of 0.1 and 0.2 |
| The refusals | `OldPeersTest`. With the real jars of both releases, clients fail within 2 s in either direction, an old node stops, and a new one logs the step and waits |
| Real clusters of 0.1 and 0.2, killed, with one of four nodes absent at the start | All 20,250 kept messages, a group, a name, the settings and kcat's offsets were as before. So it was with TLS, after 0.3 had served the data in format 2 |
| A rolling upgrade from 0.3's real jars, under its clients and Kafka's | `audit/upgrade`, in CI |
| The disks of 0.3 with trims, Kafka's topics and both kinds of groups | `StoredKafkaCluster`. [This test](alternatives/pin-disks-of-0.3.patch) wrote them with that release's code |

## Release 0.6

Release 0.5 had kept 0.3 as well as 0.4, so format checks lay in 68 files, and format 6 would have put a third kind of peer on every hot path. Now peers older than 0.5 are refused at the greeting.
The cost is that a cluster of 0.3 or 0.4 must stop once or go through 0.5, and that their clients must be upgraded.

With them went 0.3's window of credit and the rationing of its resends, the refusals of its questions about summaries, and `LeadClaim`, which took the lead from it.

**A wrong guess.** The client's branch for a window looked like 0.3's alone. It is also what lets a connection's first batch go before the broker has spoken, so that part stays.

**Not done yet.** A stopped cluster of format 3 or 4 still starts in its format, and keeps it until every member has joined. So the branches for those formats stay, and so do the simulated tests that hold a cluster there.
To delete them, its first leader must raise it. Raising `OLDEST_SERVED_FORMAT` is not enough, since `RaiseAtStart` reads it when it is replayed.
