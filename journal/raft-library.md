# Which Raft library?

## 10. The Raft library

The root's commit is on every acknowledgement's path, its failover is the longest stall, and the restart rule has to be
built on whatever is chosen. MicroRaft was the expected choice, because it alone takes our executor, clock and transport.
It was integrated first, and the comparison was run afterwards to see whether that cost anything.

### Measured

Three voter processes, 256-byte entries, an open loop inside the leader, synced files on one ext4 disk, Java 17. Apply
`alternatives/raft-comparison.patch` to 549ebf2 and run `comparison/run.py FOLDER latency Micro Sofa Ratis`, then the
same with `failover`.

**The 32 cores were shared with builds, simulations and other benchmarks, at a load average of 45 to 76.** Each latency
is one run of 5 s, so only large differences mean anything. These three rows were all taken at a load of 51 to 54.

| p50 / p99 in ms | 100/s | 1,000/s | 5,000/s | Cores at 5,000/s |
| --- | --- | --- | --- | --- |
| MicroRaft 0.7 on our transport and store | 1.6 / 7.9 | 0.9 / 5.3 | 1.2 / 8.8 | 1.3 |
| SOFAJRaft 1.4.1, Bolt and RocksDB | 2.4 / 4.7 | 1.6 / 6.7 | 2.2 / 9.0 | 3.7 |
| Ratis 3.0.1, gRPC | 2.9 / 17 | 2.3 / 15 | 283 / 804 | 5.0 |

At a load of about 74, MicroRaft gave 5.6 / 24, 1.7 / 13 and 1.8 / 13, and SOFAJRaft 5.8 / 20, 4.8 / 24 and 7.9 / 38. At a
load of 34, MicroRaft (at db6b31e) gave 1.4 / 2.3, 0.8 / 2.8 and 0.9 / 2.2. Ratis could not keep up with 5,000/s here,
which may say more about the machine than about Ratis.

Failover is from the signal to the new leader's first commit, with a 250 ms timeout, in five fresh clusters each.

| Median (range) in ms | Leader paused | Leader killed |
| --- | --- | --- |
| MicroRaft with our timers, load about 75 | 421 (307 to 463) | 208 (160 to 431) |
| The same at db6b31e, load 34 or more | 299 (257 to 313) | 127 (88 to 158) |
| SOFAJRaft | 679 (377 to 1,762) | 385 (343 to 488) |
| Ratis 3.0.1 | 697 (464 to 1,112) | 924 (779 to 12,040) |

Ratis 3.2.1 and 3.1.3 did not get through the harness: followers logged gRPC's "end-of-stream mid-frame" and appends
stopped. Our JVM flags and the appender's wait time were both suspected, and neither was the cause. The cause was not
found. An earlier measurement of 3.2.1, from a separate client, gave 3 to 4 ms.

### The restart rule

It needs to read a log without starting the library, to start on another voter's log with a chosen term, and to start
under a new identity. MicroRaft is started from an object that we build, so all three are direct. The other two own their
files and threads, so this would take a log store of our own behind their interfaces, and they could not run in the
simulator. That is a judgement: the rule was not built on them.

### What reading MicroRaft's source found

The guess was that scaling its clock would be all the work. It was not.

| In version 0.7 | What Weft does | Without it, the random test |
| --- | --- | --- |
| The store's flush blocks the executor | Queues writes, holds answers until the sync, and counts the leader's own sync | Loses commits (10 failures in 600 runs) |
| A query joins a round that began earlier | Has barriers of its own, on beats | Reads stale state (11 in 300) |
| An append at or below the snapshot cannot match, and the commit index can go back | Cuts off what the log has | Stalls (4 in 300) |
| A snapshot soon after another moves the log's head back | Picks the period and the cut | Fails (4 in 1,000, first version) |
| An acknowledgement from an earlier term is counted | Drops it | Does not notice |
| A higher term in a refused pre-vote is ignored | Adopts it | Does not notice |
| A voter that lost its seat counts its own vote | Sends no request | Does not notice |
| An even number of voters commits on half, which need not overlap the next odd majority | Keeps a vacant seat | Not tried |
| Installing a snapshot keeps a conflicting tail | Copies a whole image and starts a new instance | Not tried |
| No heartbeat goes to a follower that is still syncing | Has beats and election timers of its own | Not tried |
| A mismatch goes back one entry for each round trip | Sends a hint | Not tried |
| Tasks swallow exceptions | Keeps the first, and checks after each call | Not tried |

The last column comes from removing one guard at a time and running `RandomFaultsTest`.
The eight rows that it does not notice, or that were not tried, have a script in `LibraryCorrectionsTest`, in which the test speaks for two voters to one real one. With
each of `weft-testing/mutations/raft-*.patch` applied, exactly its own test of the eight failed.

### The choice and its cost

MicroRaft. It was the fastest here on the least CPU, and every simulated cluster runs the real consensus code. One append
in flight did not show in the latency, since a follower's syncs take turns anyway.

The cost is that Weft reaches into the library's inner classes and is tied to this version. The library is left with log
matching, voting, committing and changing members, and the code around it is about as large as a Raft core. If it needs
more guards, writing that core is the next step. It was not tried.
