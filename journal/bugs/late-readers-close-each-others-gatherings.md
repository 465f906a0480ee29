# With more filters than a head can gather at once, late readers stood still

**How it showed.** In a crowd of 1,308 readers on a few busy cores, one [stood for 46 to 56 s](subscribers-crowd-out-readers.md). Work takes no time in the simulator, so thin links at the brokers stand in for that.
With 900 late readers of different filters on two relays, some got nothing in 39 s.

**Cause.** A head has 256 gatherings. For another it closed one that had built nothing for half a second, or whose demands it had just sent back as a heartbeat.
Under overload that is every one, so each was closed before its first answer. The relays began 1,000 a second, and nine tenths of what the brokers sent was thrown away. Those who were closed also asked again before those who had waited.

**Fix.** A gathering that is wanted and only slow keeps its place. Demands without one queue in order. For each of them, the oldest late gathering that has had half a second and some progress ends with what it has already asked for.
Half of the places are kept for the tail, so its readers do not queue behind late ones.

| Simulated | Longest stand before | After |
| --- | --- | --- |
| 500 readers on one relay, 600 KB/s from each broker, 10 s | 6.8 s | 3.6 s, and a quarter further on |
| 900 on two relays, 300 KB/s | All of 39 s | 13 s in 24 s |
| A late reader beside 400 filters at the tail | 1.1 s | 0.1 s |

**Tried, and not kept.** No late gathering began while 16 waited for their sources. With fast links the crowd then took over 3 s, and at 300 KB/s some stood for all of 24 s.

**What remains.** Each filter that nobody shares has the brokers select from the whole range again, so the work is that of the crowd. Where it starves the nodes, heads also hear nothing for over a second, and send their readers to other servers, which begin afresh.
The same crowd on real processes, with all six JVMs on two cores, still had a reader that stood for 83 s. It got the right messages. That is the [known issue](../../docs/known-issues.md#the-cluster) of a cluster with too few processors.

**Test.** `ManyFiltersTest`.
