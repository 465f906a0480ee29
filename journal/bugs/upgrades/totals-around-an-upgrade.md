# Around an upgrade from 0.1, totals left topics out or failed with "malformed HELLO"

**Found by** a lead from an earlier test, which was then shown on real processes.

**How it showed.** After the upgrade, `weft topics` listed a topic whose messages 0.1 had all trimmed, and `--rates`, the metrics and the page did not. Against a node of 0.1,
`weft topics --rates` waited for its timeout and then said "malformed HELLO".

**Cause.** Totals came from the tracks, and such a topic has none. A node of 0.1 refuses a connection to the `SUMMARY` service, and a client that has met its cluster takes any such refusal for a passing fault.
So the answers for a cluster without summaries were never used.

**Fix.** Every listed topic has a total, here "at least 0". A client whose last answer came from a node of 0.1 asks again which release it runs, and does not ask for summaries while that is 0.1.
The cluster cannot have any while one of its nodes runs that release.

**Test.** `TotalsInAnUpgradeTest`. `process.OperatorAdviceTest` has the words for retention that is behind. Those for totals that are not exact were checked only in one run, in the command, the metrics and the data of the page.

**Cost.** A round trip for each such question while the client talks to a node of 0.1.
