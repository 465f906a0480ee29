# After a rollback the voters' latest disks stopped themselves, or were overwritten

**Found by** an independent test of the fixes to histories, on real processes.

**How it showed.** The operator brought back the latest disks, as status advised. Their voters stopped with "the root has lost changes", or
a node that had run beside the old disks stopped the log again. A latest disk that came back beside the old voters lost its log to theirs.

**Cause.** A node that still ran passed on the old disks' last leader, whose leader term was later than any on the latest disks. A voter
that had just started took that for the present root. Nothing told the two timelines of one history apart, so voters ordered them by terms.

**Fix.** A process that has not joined waits for a later leader before it believes such news, and reports nothing. The view lists the last
leader terms (`LeaderTerms`), by which voters and followers see that neither of two states leads to the other. Such logs are never mixed. A
node whose view is of the stopped root does not report its loss. A voter or spare with a forgotten log or roster does report it.

**Test.** `TwoTimelinesTest.theLatestDisksGoOnBesideANodeThatFollowedTheOldOnes`, `latestDisksThatComeBackOneByOneAreNotOverwritten`,
`oneOldDiskThatWentOnDoesNotOverwriteTheLatestOnes` and `aSpareWhoseRosterTheRootHasForgottenStopsTheLog`.

**Cost.** A fact of up to 1 KiB for each election. A waiting voter replays its log again when that changes. A broker that stored segments
for the old disks cannot tell whether they hold acknowledged messages, so it still stops the log until that is accepted. Reasoned, not measured.

**Tried and failed.** Weighed and not built: comparing the runs of skipped segment ids. A root with no broker up registers no segment, so
its runs merge, and it looks like an earlier state of the other.
