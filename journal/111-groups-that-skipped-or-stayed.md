# Groups that skipped or stayed, and a search that guessed

Each of these was a warning in the manual. The options were judged on paper.

## Taking back a dropped topic

A group has one position for all its topics, so it passed over a topic's messages while it was not reading that topic.

| Option | Why not |
| --- | --- |
| Refuse every change of topics | A service could not add or retire one |
| A position for each topic | 256 slots times 1,024 topics, and the group's messages would no longer come in the one order |
| Go back by itself to where the topic was dropped | Repeats all else since then, perhaps months, unasked |
| Refuse only the topic's return, until a reset | Chosen. The error names both positions |

The marks are hidden named offsets, so the stored format is unchanged. A group that named no topics and then named some does not
know what it dropped, so its next added topic is refused once, even a new one. Drops from before the upgrade left no mark. Kafka's
groups have an offset for each partition, and never had the fault.

## Kafka's groups never expired

A listener now counts hourly sweeps in the group itself. A stored time would have let a step of the clock delete offsets, and a
timer in memory would never fire on listeners that restart weekly.

Deleting would not do for the end. A paused sweeper's deletion could take a later commit with it, and each deleted group keeps
its name and fence for good. So the end is a fenced commit, and a bucket's forgotten groups share one fence. That fence only
says where new terms start, so one user's high fence shuts out nobody, which was the fear in [entry 52](52-kafka-groups.md).

Writing this showed that describing a group through Kafka took its register, and so fenced a program that uses `commitOffsets`.

## Kafka's search by time

The contract is the first record whose timestamp has reached the time. The search broke it in two ways. It looked back only
100,000 positions, so at 1 M messages/s a producer's clock that was 0.1 s ahead had records skipped. And after 5 s it gave the
offset that it had reached, with a made-up timestamp.

| Option | Why not |
| --- | --- |
| Note how far ahead records are when they are produced | The listener does not see what Weft's own publishers send |
| Keep timestamps in the index | Changes every descriptor and stored epoch |
| Read from the start, and remember how far that got | Chosen |

`kcat -Q` behind 1.7 GB on tmpfs took 1.2 s, and 18 ms the second time. On a log of terabytes the first search outlasts
clients' timeouts, so `kafka.timestamp.lead` lets an operator who trusts the timestamps skip most of it.

## Warnings that stay

| Warning | Why |
| --- | --- |
| A Kafka group that is stopped for longer than retention follows `auto.offset.reset`, even on a quiet partition | Nothing records which partitions a trim took. Hiding the error would hide real losses from those who set `none` |
| Never run `init --config` again | On up to f nodes it is an old disk, which the restart rule covers |
| A batch is refused whole | Each of its messages is reported lost |

## The long stall

`weft-testing/soak --minutes 12 --data /dev/shm`, with the seed of [entry 56](56-long-runs.md), on shared cores:

| Commit | Rate | Faults | Violations | Slowest acknowledgement |
| --- | --- | --- | --- | --- |
| `8569a0f` | 1,000/s | 222 | 0 | 978 ms |
| `2c57e1f` | 3,000/s | 227 | 0 | 2,007 ms |

The 2 s came when the root's leader stopped hearing the other nodes, while clients still reached it. Its shards had moved after
0.6 s, and we did not find which timer the rest waited for. The 9.6 s did not come back, and stays unexplained.

## Scrapes

The first scrape's time is spent on the `web` loop, which no role uses. One gauge takes a lock, to read a map's size.
`MetricsTest` hangs a scrape, and records, adds and removes meters meanwhile. Warming it up would slow every node's start.
