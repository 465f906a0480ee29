# `weft cluster up` returned before the cluster could survive a failure

**Found by** a test of Kafka's listener, which failed once on a loaded machine.

**How it showed.** One of three nodes was killed just after the cluster was up, and the root had no leader until it came back. On four busy cores that was 4 of 131 starts.

**Cause.** A voter that starts after the others have a leader joins as a member first, and gets its seat about half a second later. `up` waited only for members and for a publish to be possible.
`weft status` did name the absent voter. The manual says of a local cluster that f nodes may be killed at any time.

**Fix.** `up` also waits for the running voters to vote. After 15 s it names those that do not and returns, since the cluster works.

**Test.** `VotersUpTest`, on real processes.

**Cost.** A start takes up to about a second longer.
