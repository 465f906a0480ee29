# Why all readers stalled together

**Problem.** At 2c57e1f, Kestrel's shape ran on 130 separate machines with 760 cores in all. The data nodes were both brokers and relays, and
300 groups between them read everything. 4.0 M messages a second were acknowledged and delivered for 410 s, with 0 violations. All readers
stalled together three times, for 8 to 17 s. Only this summary of the run was kept. [95](95-filtered-readers-at-scale.md) gives the stalls as 8 to 10 s, and no
record is left to say which is right.

**The suspect.** A relay asks its parent in the tree for the entries of its stripes, and its last resort was its own index. After 100 ms of
silence above it, every relay therefore woke its index, which took all the recent epochs that its parent held. Each parent then sent its whole cache
to 16 children, over the link that also carries its stripes and their entries. That made it silent again. Since e2d2ca2 the last resort
is the top of the tree.

## Simulated

The harness is not kept. `FeedTest` checks the waking itself. There were 96 relays, 1,000 stripes a second, and eight readers that shared the keys.
Bytes were weighted so that one copy of the epochs costs 6.3% of a relay's share of the log, as at Kestrel's rate, and the cache of epochs
was 8 MiB, or over 20 s. The leader lost power, and the run went on for 18 s. The two columns differ only in e2d2ca2, on fe413f7.

A link either shares itself evenly among its connections, or is one queue. Real links lie between the two.

| Link | Load on it | Seeds | Without the change: longest stall of all readers, s | Behind at the end, s | With it: stall, s | Behind, s |
| --- | --- | --- | --- | --- | --- | --- |
| Shared evenly | 30% | 3 | 0.1 to 0.3 | 0.2 to 0.4 | 0.1 to 0.2 | 0.2 to 0.3 |
| | 45% | 2 | 0.8 to 0.9 | 2.2 to 2.4 | 0.2 to 0.3 | 0.3 to 0.5 |
| | 60% | 1 | 0.1 | 4.6 | 0.1 | 3.6 |
| One queue | 30% | 3 | 1.0 to 1.2 | 1.8 to 4.8 | 0.1 | 0.1 to 0.3 |
| | 45% | 2 | 2.0 to 4.4 | 15 to 16 | 0.2 | 0.3 to 0.4 |
| | 60% | 2 | **3.6 to 9.9** | 19 | 0.5 to 0.6 | 0.6 to 3.3 |

Without the change, the tree carried 17 to 38 times its usual bytes in all of these runs but one, where it was twice. With the change it never carried more than
usual. A parent that paused for 200 ms, and all voters pausing for 500, set off such a storm too, at 30%. With one queue no fault was needed at all: the
queue itself was silence enough, and the storm had begun before the leader was lost.

**Verdict.** The mechanism is real, it can stall all readers for as long as was seen, and the change removes it. That it was the cause on the
machines remains an inference. Only the harsher link gave stalls of that length, and the run has not been repeated.

## What remains

At 60% of their links, relays fall 2 to 3 s behind in 20 s with no fault, with or without the change. Stripes go to relays by a hash, so
queues are uneven. Relays then also pull about a sixth more, probably because readers move stripes off those that seem slow. We did not change that, and
the sizing guide says to stay under 45%.

Nodes that woke for other reasons took their parent's whole cache too ([103](103-waking-without-history.md)).
