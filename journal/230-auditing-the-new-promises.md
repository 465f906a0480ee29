# Auditing the new promises

The audit knew only the promises of release 0.1. It took any exit status 1 for a refusal, had no slow nodes, and its heavy
scenarios saw 5 and 7 faults, because each fault waited for gigabytes of repair.

| Question | Choice | Why not the other way |
| --- | --- | --- |
| More faults under heavy load | Four short kills, pauses, cuts or slowdowns after each long fault, before the wait for repair | Less retention would shorten repair, but also lighten the test. Faults that lose no data need no wait |
| Old clients in an upgrade | Two sets of classes, and processes that take turns between the builds | One set could use no new call, and tested no new client against old nodes |
| A Kafka record that may be stored twice | Its acknowledged position is the real one, and the others are repeats that must not pass a later record | Dropping such producers from the merged log would hide them from every reader's rule |
| Hidden damage | Wait for a round of the scrub and a healthy status, and then destroy f other nodes | Watching the flipped byte depends on the layout of files, and a flip beyond a segment's end is never repaired |
| Kafka's silent pass over trimmed records | Allowed only below the log's start, and counted | The manual allows it. On a busy partition it was up to 45 records at a time, after a reset |

`audit/run --scenario f2-heavy --seconds 150 --seed 4` then had 40 faults and 3,692,121 acknowledgements. It failed, through two
mistakes in the new clients. A member committed a position from before a seek back. And Kafka's reader asked for the end offsets
after every poll, which waits 500 ms behind the long poll of an idle partition. It now asks only when it has nothing to read.

## Why a Kafka reader is slow to catch up

On separate machines, a heavy run of release 0.1 twice left a Kafka reader short of the end after 180 s. Those records are gone, so
this is inferred from the run above, on a busy machine, for the reader of `__weft_log`:

| While | Fetches a second | Records a second |
| --- | --- | --- |
| 22,000 a second are published, under faults | 9 to 37 | 1,400 to 10,000 |
| Nothing is published | 95 | 28,000 |

Java's consumer has one fetch in flight, of 1 MiB for each partition, and each fetch begins with a read barrier at the root. So
it falls back to the trim point, and has 930,000 records to read when the load ends. That takes over 180 s once a fetch takes
55 ms, as it may on a link that other readers fill. `audit/pace` now shows whether a reader was slow or had stopped. Skipping the
barrier for a fetch that is far behind was not tried.
