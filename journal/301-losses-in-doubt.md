# 301. What to say when a loss to a trim cannot be known

Entry 306 replaces the choice made here: the steering let consumers skip kept records.

**Problem.** The summaries erred towards "nothing lost". So a real loss went untold if it lay inside a joined run, in a hole, in messages
that were not sorted into partitions yet, or below what release 0.1 had trimmed. `KafkaBoundsTest.aBusyPartition...` fetched at a trimmed
record of a partition with 20,000, and got no error.

**Options**, weighed and not built, apart from the last two:

| Option | Why not, or why |
| --- | --- |
| Keep every position | Unbounded state in the root |
| Hold trims back until the summaries are exact there | Retention by size must act in the step that closes a segment, and a trim is the way out of a full disk |
| Read before every trim | A busy log is trimmed many times a second, and a quiet partition's last record can be far back |
| Say "out of range" in doubt | With `latest`, every client's default, the consumer then skips kept records: the fault of entry 140 again |
| A fetch error other than that | Java throws from every poll, and no policy gets past it |
| Read before an admin's trim | Chosen. Such a trim point stays, so its doubt would too. Retention soon turns a doubt into a loss |
| Say "out of range", and steer the reset | Chosen for the rest |

**The steering.** A client that was told in doubt asks for the earliest or the latest offset. Until it fetches again it gets the earliest
for both. So it logs its reset or throws, by its policy, and reads every record that is kept. It is known by user, host and client id and
not by connection, since a client need not ask where it fetched.

**Cost.** A consumer with no reset policy can be stopped though it lost nothing, only where nobody can tell. For up to 30 s another
consumer with the same id on that host can get a latest offset that is too low, which repeats records and skips none. An admin's trim takes up to a second longer.

**Evidence.** `SummaryTest` now holds both bounds against the truth through kills and one second of retention, and finds them equal after
an admin's trims. `weft-kafka/interop/run deleted` shows Java 4.4, librdkafka 2.13.2 and kafkajs, all with `latest`, resuming at the first kept record.
