# What do hundreds of groups cost in release 0.5, and why?

## The problem

Kestrel has 300 groups, and at its rate each needs many members. Our figures for readers came from loads that hid the hard cases: members shared a client, and so its bytes,
nobody crashed, values did not compress, and every large run read each byte once. A study of c8f3c50e found three things.

1. [Late readers are paced into a trap](late-readers.md).
2. Work that could be done once is done for each reader. A delivered GB costs 2 to 14 CPU seconds, where plain TCP costs 0.6 to 0.8.
3. A prototype that sorts the log once costs 0.8 to 5.

*Cost* is CPU seconds for a delivered GB, as servers + clients. It leaves out the compilers and what the same load takes with no reader, and includes the check of every byte.

## The study

Five nodes and the load shared 14 cores, with messages of 1 KiB on tmpfs. Each figure is one run, mostly of 4 s, and none had a violation. A star means that the cores were nearly full.
[The prototype](alternatives/read-stripes.patch) has one head, which reads through the ordinary client, and seals a block sorted by topic and slot every 5 ms. It has no failover, tree, rights or TLS, and its readers did not commit.

| Readers, and messages/s | 0.5: cost | Delivery p99, ms | Prototype: cost | p99 |
| --- | --- | --- | --- | --- |
| 10 of everything, 200,000 | 0.8 + 1.1 | 6 | 0.6 + 0.5 | 11 |
| 50, 40,000 | 0.8 + 1.7 | 6 | 0.4 + 0.5 | 9 |
| 300, 8,000 | 1.0 + 2.0 | 23 | 0.4 + 0.7 | 11 |
| 300, 30,000 | Not run | | 0.3 + 0.5 | 13 |
| 50, 40,000 single messages | 1.2 + 2.4 | 20 | 0.5 + 0.7 | 10 |
| 300, 8,000 single messages | 1.6 + 2.5 | 796\* | 0.6 + 1.0 | 10 |
| 300 by topic, 100,000 | 7.0 + 6.8 | 20 | 2.6 + 2.5 | 12 |
| The same, 200,000 | 3.2 + 3.4 | 198\* | 1.3 + 1.4 | 16 |
| 30 that split the keys one way, 50,000 | 0.9 + 1.8 | 5 | | |
| Four ways | 2.5 + 3.1 | 3,303 | 0.5 + 0.9 | 9 |
| Sixteen ways | 3.6 + 3.2 | 886\* | 0.9 + 1.4 | 9 |
| The same, 150,000 | Not run | | | 15 |

As real groups, 30 × 16 members collapsed at 50,000/s, with a p99 of 7 to 12 s. The prototype's tick made the median 4.7 ms against 1.8, and its sort took 0.4 cores at 300,000/s.

Two relays helped only full readers of large batches: 300 cost 0.7 + 1.4, with a p99 of 29 ms at 14,000/s and 105 at 20,000. Through them single messages cost 1.3 + 2.6, and 30 × 16 members 2.8 + 3.2.
On twelve nodes, 50 readers of single messages cost 1.3 + 2.1, so growth with the brokers was not shown.

On eight separate brokers, six full readers at 80,000/s had one broker send 331 and 475 MB/s in two runs, and the median one 19 and 7. The delivery p99 was 658 and 775 ms. A light load goes to few writers, and only writers push.

### What multiplies

This is from the code and each thread's CPU time, with no profile.

| Product | Seen |
| --- | --- |
| Readers × index entries | With single messages, the index loops took 0.06 cores for no reader, 0.95 for 50, and 1.8 for 300 at a fifth of the rate |
| Readers × brokers × epochs | 300 readers of 125 batches a second woke their loops 94,000 times a second |
| Members × messages | A batch with several keys goes to each member's selector, which scans, copies and checks it. Equal filters share nothing |
| Late members × the whole log | Each reads whole batches alone. Unpaced, 30 × 16 members still collapsed, with 4.6 cores in the disk loops |
| Frames × two wake-ups | By topic, a frame costs 50 µs to send and 66 to take. The prototype's cost 11 and 19 |

### Tries that failed

- `sendfile` saved nothing over `writev` on the loopback: 6.5 cores against 6.6, for 6.1 GB/s.
- When the leader of eleven nodes was killed, the stall was 734 and 901 ms, and 379 with only the first compiler. Lowering the compilers' priority gave 384 and 761.
- One cold start of the prototype left publishes unanswered after 10 s. Three more did not, and it was not traced.

## A benchmark that shows this

`bench/readers` runs each case by name, against any build. These were its choices.

| Question | Choice | What lost |
| --- | --- | --- |
| Where do members run? | In a client each, outside the publishers' process. A group's members can be spread over several processes, whose histories are checked together | A process for each of 480 members would measure the compilers |
| Who times another process's messages? | Processes that say they share the machine's clock | Timing only one's own, which is still the rule between machines |
| How does a member crash? | Its sockets close without a word, and its thread goes on as a new member | Killing a process loses the end of its history, so the checker would see skips that never were |
| How is a long gap made? | One more publisher drops each frame with its first batch | Pausing a broker, after which the client resends within a second |
| What is compressible? | The end of each value is the same in all. A batch then shrinks, and a message by itself does not | |

Two of its own mistakes are worth knowing. A late reader's lag was noted only when it got a message, so one that starved went unseen.
And the first run with no reader paid for the first touches of tmpfs, which made one reader cost −11 CPU seconds a GB. The files are now filled first, and that run comes last.

## Release 0.5 under it

These are single runs of c8f3c50e on an otherwise idle machine with 32 cores and JDK 25. None had a violation. The command is
`bench/readers --weft OLD/bin/weft LOAD`. Costs are higher than the study's, probably since idle cores are woken for less work. A dagger marks a first round, whose costs may be low by that mistake.

| Load | Messages/s | Cost | Delivery p50 / p99, ms | Bytes sent for each delivered | The first round's cost† and p99 |
| --- | --- | --- | --- | --- | --- |
| `one` | 200,000 | 4.0 + 2.0 | 3.6 / 8.1 | 0.95 | −11.2 + 1.0, 17 |
| | 6,400 | | 3.3 / 7.3† | | |
| `full` | 8,000 | 2.2 + 3.5 | 9.0 / 24 | 1.04 | 2.0 + 3.4, 23 |
| `members` | 20,000 | 9.3 + 14.5 | 7.4 / 14 | 1.11 | 8.8 + 13.5, 14 |
| | 50,000 | | | 1.08† | 5.4 + 5.8, 958 |
| `by-topic` | 100,000 | | | 1.30† | 11.8 + 13.0, 26 |
| | 200,000, on a host short of processors | 5.9 + 6.6 | 19 / 113 | 1.29 | 5.5 + 6.7, 33 |
| `many-topics` | 20,000 | 19.9 + 23.8 | 6.9 / 14 | 1.20 | 22.7 + 25.8, 223 |
| `compressed` | 40,000 | 1.3 + 2.3 | 2.6 / 6.8 | 0.28 | 1.3 + 2.4, 7.2 |
| `compressed-members` | 40,000 | 20.8 + 8.9 | 16 / 261 | 0.58 | 20.7 + 8.7, 189 |
| `kafka` | 50,000 | | | 1.20† | 9.9 + 3.7, 19 |
| | 100,000 | 8.8 + 3.2 | 7.4 / 23 | 1.22 | 8.2 + 2.8, 47 |
| | 200,000 | | | 0.96† | 5.3 + 2.6, 1,700 |
| Kafka 4.4 itself, unsynced on tmpfs | 100,000 | | | 1.02† | 3.4 + 2.9, 7.9 |
| | 200,000 | | | 1.02† | 3.6 + 2.8, 10 |

One reader's cost is the small difference of two large figures, so it needs several runs.

| Load, in the first round | Result |
| --- | --- |
| `crash` | The groups that lost members were up to 10 s behind. The others' delivery p99 was 13 ms, and their longest stall 25 |
| `relay-fails`, `broker-fails` | The longest stalls were 25 and 65 ms. A killed process resets its connections, so a machine that falls silent is not covered |
| `gap` | When a gap of 5.7 s closed, readers at the tail stalled for 1.5 s |

[Late groups](late-readers.md) have their own page. Separate brokers were not measured again.
