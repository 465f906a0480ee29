# The root's padded log takes the broker's room, and a small disk stays full

**Found by** an independent test of [the fix for garbled blocks](last-block-rewritten.md).

**How it showed.** Three nodes with 300 MiB disks took 400 small messages a second. In two minutes `root/` grew from 17 MiB to as much as 74, publishes were refused, and no trim helped.

**Cause.** Each sync takes a block of the log, and a snapshot was due only after 32 MiB of such fill. The spare follows the log's length, and neither file shrinks.

**Fix.** A snapshot is due once fill has used the room that a new file has for its entries anyway: 512 bytes for each of `root.snapshot.entries`, and at least 4 MiB. In the same case `root/` stays at about 19 MiB, as in 0.2.
The rule only moves a snapshot forward, and one may be taken at any applied entry. The image's own fill does not count, so a large image cannot ask for the next at once.

**Test.** `LogFileTest.aLogOfSmallSyncsAsksForASnapshotBeforeItIsLarge`. It allowed 40 MiB, and now allows 9.

**Cost.** A voter that syncs each entry by itself takes a snapshot about every 1,000 entries, where it took one every 8,192. That hurts a root with a large state most, and was not measured. A higher `root.snapshot.entries` trades disk and memory for fewer snapshots.
