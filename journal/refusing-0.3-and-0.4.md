# Refusing releases 0.3 and 0.4

Format checks lay in 68 files, and format 6 put a third kind of peer on the hot paths. So only 0.5 runs beside 0.6, [as only 0.3 ran beside 0.4](old-releases.md). The price is a stop, or a step through 0.5, for older clusters.

| Step | What it does |
| --- | --- |
| Older peers are refused at the greeting | 0.3's credit, `LeadClaim` and `OldQuestions` go |
| The first leader raises formats 3 and 4 with `RaiseUnserved`, before it answers anyone | A node that has joined meets only formats 5 and 6. One that finds a leader of 0.5 in an older format stops, and says what to do |
| Checks for formats 2 to 5 go from clients, brokers, shards, relays, indexers and the leaders' work | Batches always have digests, and slices are always packed. The readers of the older forms stay |

**What stays.** Commands keep their checks, since old logs replay them. So do snapshots, a voter's descent, and a node's first request for the view, which can all come before the raise.
`OldTopics`, `EarlierFloors` and the listener's `OldEntries` serve from the raise until the root adopts the topics. After 0.1 that waits for every listener's settings, so it can be long.

**The audit.** `audit/upgrade c8f3c50e` with seed 977322 once failed as `stuck` after the first node's restart, on four cores that builds and tests shared. The root's lead had been changing before any node was upgraded.
With the first step on eight cores, that seed passed at its first run: 5 upgrades, 39 other faults, 110,000 acknowledgements. A seed does not fix the timing, so starved processors remain the likely cause, and not a proven one.

**Old logs.** Tests used to hold a cluster in format 3 or 4 with one old node, which is now impossible. Release 0.5 [has done that once more](alternatives/pin-unfinished-upgrades.patch), and `UnfinishedUpgradesTest` opens the disks that it left.
[The list of tests](replaced-tests-0.6.md#only-05-runs-beside-06) has each that changed.

**Wrong guesses.**

- The client's branch for a window of credit looked like 0.3's alone. It also lets a connection's first batch go before the broker has spoken, so that part stays.
- Raising `OLDEST_SERVED_FORMAT` looked enough. But `RaiseAtStart` read it when it was replayed, and an entry that did nothing in format 3 or 4 must go on doing nothing. So the second step adds a command.
