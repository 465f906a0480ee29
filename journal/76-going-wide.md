# Going wide

`bench/wide` times what the main job leaves out. Its first run, at a load of 90 to 150 on 32 cores, showed only that the cases
work. These are from `bench/wide --data /dev/shm` at 8681b02, **on tmpfs**, on a quiet 32-core machine of its own with JDK 25. One
run each. "Before" is the same commit without the changes to `publish`, `read`, `--version` and zstd that follow.

| Case | Before | After |
| --- | --- | --- |
| 1 GB of 100-byte lines: `publish`, `read` | 3.95 s, 3.66 s | 2.43 s, 1.94 s |
| `read --topic`, `read --format json` | 3.13 s, 7.02 s | 2.80 s, 6.42 s |
| With lz4 | 3.65 s, 4.08 s | 2.91 s, 2.26 s |
| With zstd | 3.85 s, 2.82 s | 3.20 s, 2.71 s |
| `--version`; `status`, `publish`, `read` | 594 ms; 505 to 548 | 359 ms; 489 to 598 |
| Five nodes up; a killed one up and voting again | 2.9 s | 2.75 s; 2.1 s |
| Opening 1 and 40,000 publishers in a cold JVM | | 40 ms, 410 ms |

Plain `read` did not change, and still differs by 1.7 s. So the files' rows prove no gain. On a crowded machine two pairs gave
`publish` 10.4 and 11.0 CPU seconds before and 10.6 and 9.2 after, and JSON 17.2 and 15.2 against 13.7 and 15.0.

| Closed loop, every byte read | Thousand messages/s | MB/s |
| --- | --- | --- |
| 10 B, 100 B | 9,240, 8,459 | 92, 846 |
| 1 KiB, 32 KiB, 1 MiB | 2,082, 68, 1.9 | 2,132, 2,232, 2,008 |
| A future for each message, 100 B and 1 KiB | 6,311, 1,909 | 631, 1,955 |
| 1 KiB of noise with lz4, and with zstd (740 before) | 1,481, 745 | 1,516, 763 |
| Four filtered readers, a quarter each | 1,657 | 1,697 |
| A group; one shared by four | 2,164, 1,521 | 2,216, 1,557 |

**Filtered readers** were the worst gap. On 16 shared cores they got 9% of what was published and fell behind retention. They
keep up here, after brokers were given more loops for feeds, but the machines differ too. When the CPU is short, publishers
still outrun them.

**zstd** made a new context for every batch. In a loop on one thread, in CPU s/GB:

| Batch of text | Compress, new context | Kept | Expand, new context | Kept |
| --- | --- | --- | --- | --- |
| 2 KiB | 10.1 | 3.0 | 7.5 | 1.0 |
| 64 KiB | 0.9 | 1.0 | 0.4 | 0.2 |

So contexts are kept, for small batches. We had expected that to lift the row with noise too, and it did not.

**Command start** was the worst gap at first. `status` loads 2,400 classes. Its CPU time, on the same crowded machine:

| Option | CPU seconds |
| --- | --- |
| As it was | 2.0 to 2.2 |
| `-XX:ArchiveClassesAtExit` | 1.4 to 1.6. The run that writes the archive takes 4.0 |
| A static archive from a list of classes | 1.2 to 1.3 |

An archive fits one JDK, so it cannot be shipped, and making it in the build would slow every build. Writing it at exit puts
a delay and a risk into a real `publish`. So a command's first run only lists its classes, and the next starts the dump in
the background. That costs 4 CPU seconds once for each command and build. Nodes have no archive.

Half a second is left. picocli's classes are still loaded from their jar. On a crowded machine, medians of five runs of `status`
on JDK 25 were 0.87 s as it is, 0.93 s with the serial collector, 0.90 s with C1 alone and 0.81 s with `-XX:+AOTClassLinking`.
None was kept. `--version` built every command's model, and now builds none.

**`publish`** looked for line ends a byte at a time, and now takes eight. That search is now 4% of its working threads, and no
gain showed in the whole: 7.4 CPU seconds before and 8.2 after, with a profiler attached, for 500 MB. The compilers take as much as the
main thread and the loop together, in `read` too.

At `bad5014` the four filtered readers fell behind again, and read 19% of 1.94 M/s. A run with no rate does not wait for them,
so they keep up only when the publishers happen to be slower. That is not mended.
