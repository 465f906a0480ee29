# After a takeover, conditions with old positions wait for seconds

**Found by** an independent test under load. **Open in part.**

**How it showed.** With 200,000 to 330,000 messages in the topic and 3,000 calls a second, such calls waited for 3 to 20 s after each takeover, and some timed out.

**Causes and fixes.** [The figures](../../conditions.md#what-else-slowed-the-loading).

| Cause | Fix |
| --- | --- |
| Replicas and the archive paced the new owner's `KeyLoader` like a reader that catches up | Neither does |
| Each shard of a node read the whole topic in turn | They share one read |
| It read every value | The archive keeps the keys apart too |
| Every waiting call was sent again and again | Eight ask in each tick, and the rest follow once those are decided |
| Unpaced answers of 2 MiB held a thin link for so long that the shards moved again | Their size follows their speed |

**Tests.** In `ConditionsTest`: `aNewOwnerIsNotPacedWhileCallsWaitForItsKeys` and `aLongLoadCausesNoFurtherTakeoverAndFewRepeats`.
The shared read saves processor time, which the simulator does not count, so it was only measured.

**Cost.** The archive stores each key of a conditional topic once more. Loading competes with appends, and what that does to other publishers' latency was not measured.

**Open.** The wait still grows with the number of messages, once calls come faster than their client can read single keys.
`aTakeoverCostsLittleHoweverManyMessagesTheTopicHas` is expected to fail. To end that takes an index by key that is merged across files, or a standby that keeps the table. Neither was built.

## An independent run with keys from the archive

At ef83f1e5, three real nodes took 86,000 calls on three conditional topics in 140 s: one kept, one compacted with tombstones, and one
deleted and created again twice. Each key had one caller, so every decision was known beforehand. The whole log was trimmed before each
of two kills of the leader, two pauses, two kills of all nodes and three reshardings. No decision was wrong and no call failed.
Replays and 75 reads by key matched the acknowledgements. On an overloaded machine, the slowest call took 11.6 s when all nodes
were killed, and otherwise 2.8 s. The run had no object store, power cut or full disk.

## Calls that time out

At a7218596, three real nodes on three shared cores took 66,000 calls on 20,000 keys, a third of them stale, with timeouts of 3 and 30 s. The leader was killed when the topic had 5 million messages, and again at 18.6 million.
Of the calls with 30 s, 5,943 ended lost and 176 unknown. Every outcome was then held against the log, and none was wrong: no lost call or conflict was in it, each position was right, and no stale call had won.
Other work ran on those cores, so the run does not say at what size a takeover alone outlasts 30 s.
